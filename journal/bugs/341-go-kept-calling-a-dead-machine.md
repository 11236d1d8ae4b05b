# 341. With deadlines of a second, the Go client never left a dead machine

**Status:** fixed. The test is `calls_with_brief_timeouts_leave_a_silent_machine`.

**Found by:** an independent test of the clients.

## How it showed

One of three machines lost power. A minute later a quarter of all payments still failed.

## Cause

A silent node was shunned only after a second, by when such a call had stopped sending. A copy that ran out of time shunned nothing. A channel that was connecting counted as sound, and that of a dead machine mostly is connecting.

## Fix

A call waits for a silent node for a third of its time, between 250 ms and a second. A node that has replied to nobody by a copy's deadline is shunned, and one that is connecting is asked last. The TypeScript client had the same second, which lost calls until its keepalive ended the connection, and now has the same third.

## Cost

A call with under 3 s sends its second copy sooner. It does so only if the first node replies to nobody.
