# 180. A crash just after `keep-copy` left acknowledged writes only in condemned copies

**Status:** fixed.

**Found by:** a tester of the operator's tools, on real processes.

## How it showed

`keep-copy` named a node with slow links, in a group that was being written to. All nodes were killed just after the verdicts. The two condemned copies had then applied entry 98 and the kept one 93,
and the group served nothing until one of them was reinstated.

## Cause

[Bug 136's fix](136-laggard-is-kept.md) waits for the kept copy to come as far as this one *had*. Meanwhile this one goes on, so it was condemned ahead of the kept copy all the same. A restart drops applied entries from the log, and a condemned copy sends no snapshot.

There were two more ways to the same end. A leader applies entries before its own log has synced them, so a kept leader could show an index that a crash would take away.
And a copy that had failed a read got its verdict with no comparison at all, after which neither [a second reading](159-passing-read-errors.md) nor a restart could bring it back.

## Fix

The copy is first *suspended* (`store/state/suspension.rs`): it counts as condemned and applies nothing more, but nothing is stored. The verdict is stored only once another voter's sound copy has durably reached the entry at which it stopped (`node/scrub/condemn.rs`).
Otherwise the request is refused, and the copy is treated like one that failed a read: it resumes unless another can replace it. The scrubber's verdicts take the same way.

A surrender had no such gap. It needs two sound copies that are as far, and an entry that was committed without this replica, and it deletes nothing if the copy has got further since.

## Test

`a_crash_just_after_the_verdicts_on_a_busy_group_leaves_every_write_with_the_kept_copy`, with a follower and with the leader kept, and `a_suspended_copy_gets_no_further_and_is_condemned_only_if_it_was_not_resumed_meanwhile`.
The simulator does not suspend copies.

## Cost

A verdict takes one more exchange, and as long as the kept copy lags. `Digest` has one more field.
If the kept node fails in between, the copies that were to be replaced serve again, as they did before the command, until that is repeated. The scrubber repeats its own verdicts each second.

## Review

A tester who did not write the fix found no way to lose a write, on real processes. The first test failed in two runs of two against 670c927, with the kept copy behind a condemned one. The second was not run without the fix.

- **`keep-copy` was begun 65 times on a busy group,** whose kept node had links of up to 300 ms and syncs of up to 500 ms, with and without a spool. Up to 1.2 s after the first suspension, any or all of the nodes were killed,
  or the kept one was paused or stopped, or the command was killed. Once all nodes were back, the group served within 31 s, and no copy had to be reinstated. Some 25,000 acknowledged additions counted once each, though many were resent.
  Suspended copies resumed dozens of times. On 670c927, the fifth such round left the group serving nothing.
- **The scrubber's verdicts** met such faults 32 times. Every sum that was answered was right, and in 31 the copy was replaced.

Two costs showed that are not named above.

- If the kept node dies just after the suspensions and stays away, the others resume within seconds, but in half of the runs served only after 30 to 34 s. That is how long their doubts last.
  By reading, the leader still means to send the snapshot that its follower had asked for, and a doubt withholds it. Where both verdicts had been stored, the group waited for the kept node, as documented.
- In the other one, all nodes were killed just after the suspension, and before the verdict was stored. The scrubber had also lost its newest record of which copies were independent, so it reported a dispute, and the damaged copy stayed in service.
  A crash before the verdict's flush could always do that, but the fix makes that time longer. It became [bug 233](233-crash-forgets-agreed-copies.md).

Verdicts during a move were not tried.
