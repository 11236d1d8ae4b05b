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
