# 56. The blocking Python client hung after `close` or a fork

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

A write in flight at `close`, any later call, a second `close` and any call in a forked child never returned. `Aborted` could not be unpickled.

## Cause

They waited without limit on an event loop that had stopped, or whose thread the child did not have.

## Fix

`close` ends the open calls and waits for them. A write that was sent raises `OutcomeUnknown`, and any other call the new `Closed`, as do calls in a forked child. `AsyncClient` opens no link after its `close`. `Aborted` can be pickled.

gRPC itself does not work in a child that was forked after its parent had used it. A new client there ends with `NotRun` a second after its timeout, so make none before the fork.

## Test

`no_call_hangs_after_it_is_closed_or_forked`.

## Cost

Importing the client turns off gRPC's handlers for a fork in the whole process, unless `GRPC_ENABLE_FORK_SUPPORT` is set.

## Review

A second reader closed three clients that nine threads were using, after a series of pauses. Each `close` returned at once, and every thread ended. The case that showed it held too.

The test then failed once, because gRPC's own handlers for a fork crashed the child. Of 480 children that lived for 30 ms, 174 crashed with those handlers, and none of 480 without.
The client now turns them off, and the test forks 30 times, where it forked once.
