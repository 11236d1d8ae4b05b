# 213. Requests with short deadlines did not have an unreachable leader hand over

**Status:** fixed.

**Found by** a tester of the fix of [bug 198](198-leader-without-a-client-port.md), on real processes.

## How it showed

A firewall dropped the packets to one node's client port. With timeouts of 200 ms it went on leading, for 25 s under `Execute` and for 30 s under the Python client. With 450 ms and 1 s it handed over.
No answer was wrong.

## Cause

A request waits 250 ms for a probe. If its deadline ended that wait, the node did not complain.

## Fix

It complains all the same (`gateway/requests/execute.rs`). That cannot depose a node that can be reached: the probe goes on, and its arrival is a call, which outweighs any complaint.

## Test

`a_call_whose_deadline_ends_its_wait_for_a_probe_complains_too`, which fails without the fix. In the staging, both were served within 5 s of the cut.

## Cost

A request that expires during a probe costs a note, and one more probe a second later. Requests share both. No format changed.

## Review

A developer who had not written it used three real nodes and a firewall, once. With the port closed and deadlines of 50 ms, all 12 groups served within 3.3 s.
With all ports open, 10 s of calls with deadlines of 0.3 to 4 ms changed no term, and no node thought itself unreachable. One case stayed down, and is mended: [bug 219](219-hasty-calls-beside-a-drained-member.md).
