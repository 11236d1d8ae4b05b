# 499. A new Python client in a forked child made its parent's calls fail

**Status:** fixed. The test is `a_parent_is_not_given_the_answers_to_its_forked_childs_calls`.

**Found by:** a lead of an independent test of the clients.

## How it showed

A process with a client forked, and the child made another, which the README forbids. That ended as `NotRun` with no reason. Meanwhile the parent's writes ended as unknown or not run.

## Cause

The child lacks gRPC's thread, but shares the socket by which that wakes the parent. Its loop read from there.

## Fix

`connect` raises `Closed` while a channel exists that another process made. Once the parent's have all been freed, a child's client works, as it did.

## Cost

Channels that other code has made are not seen.
