# 191. An old mark could hide the floors in a parting

**Status:** fixed. It was in no release.

**Found by** a tester who read the code of [partings](80-clean-stop-as-a-zone-fails.md#partings), and then by the model. It was not staged on real processes.

## How it showed

In the model, a committed write is lost with only B's disk at fault.

1. A is fenced. B marks that, with the exception of C, which does not know of the fence.
2. An older copy of B's disk deals with A and C, and commits a write with A alone.
3. The disk with the mark is put back. A answers it, with a floor above that write. B is stopped, and parts from A before it has written a better mark.
4. B restarts, with C as its witness. It goes by the floor in the mark, and C elects it.

## Cause

The parting excused A, but the floors were taken from the mark if there was one, even where that did not count.

The model differed from the code in two ways, and so missed it. It took the floors from whichever record excused the disk, and its fenced disks gave no answers, which real ones do.

## Fix

Of the two answers, the one that was made on the later map is used, and the parting's if they are level (`Evidence::answer_of`). A parting is deleted at the next start, so no mark beside it is from a later boot.

## Test

`the_answer_in_a_parting_is_not_hidden_by_an_earlier_one_in_a_mark` fails without the fix. The model has the sequence as the control `MarkOutranksParting`.

## Cost

None.

## Review

A second reader agrees with the fix, and checked what [the model now assumes](../checks/recovery-model.md#partings): that whoever learns of a commit has stored the boots that its sender knew of. All of this is by reading.

- Appends, notices, and the commits in votes and their requests, travel in frames. A frame is stamped after it has been filled, and passes the gate.
- A snapshot is stamped after its copy was frozen, and again when it is resumed. It is refused unless that stamp is admitted. So are the appends by which a witness is brought up.
- Spooled entries have one stamp for a whole transfer. But it is taken after `Spool::read` has fixed which entries there are, and each append is checked against it.
- A node raises its edition before it admits a frame that brought news, and a map takes effect only once its roll is stored. Landmarks bypass the gate, but commit nothing.

670c927 has the same checks of snapshots and of spooled entries. No path without them was found. No test was found that holds the order of the spool's reading and its stamp.
