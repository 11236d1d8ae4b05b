# 32. Forwarding made valid requests `INVALID`

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

With a timeout of 120 s and the leader's clock 20 ms behind, 20 of 20 writes were refused by way of another node. So was a request of exactly 256 KiB.

## Cause

The first node wrote the deadline that it had derived into the request, and the leader checked it, and the larger size, as the caller's own.

## Fix

The request is forwarded as it came. The derived deadline goes in the header `quillmark-deadline`, which the leader caps at 60 s by its own clock. It applies only to a request that names no deadline, and so has no id. A client gains nothing by sending it.

## Test

`forwarding_keeps_a_request_valid_and_its_deadline_the_same`, `a_forwarded_deadline_that_lies_too_far_ahead_is_brought_forward`.

## Cost

A new header between nodes, as part of protocol 5.

## Review

A second reader forwarded writes with no timeout, and with timeouts from 59.999 s to eleven days. All ran. A client's own `quillmark-deadline` of 0, 1, `x` or 2^64 - 1 only expired its write, or was capped or ignored. It held.
