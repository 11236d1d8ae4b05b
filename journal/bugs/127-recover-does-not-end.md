# 127. `recover` does not end, after two disks are destroyed while groups move

**Status:** open.

## How it showed

In seed 9000003165 of the simulator, two disks were destroyed while several groups were moving, the metadata group among them. For two minutes `recover` gave no order, and said that two groups were not revived. It did not claim success.

## Cause

Both groups were moving from node 7 to node 5, and had lost nodes 1 and 5. Their leader, node 4, committed the joint membership with node 7, found that it had no majority under it, and stood down.
Node 7 has that entry, but was not told that it is committed. By the membership that it goes by it could still be elected, so `recover` rightly holds the group to be `Unsettled`, and waits for that election.

It never comes, because node 7 goes on believing that node 4 leads. Node 4 said `NotLeading` once, and cannot win, so it never campaigns. Why that word had no effect was not established: a notice sent just before may have overtaken it.

No data is lost: both survivors hold the whole log. **Do not restore a backup for this.** In this seed, each of these let the run pass: a restart of node 4, a restart of node 7, or a write to each group through node 7.

## Fix

Not tried yet. `recover` could have the survivors of an unsettled group doubt their leader, as a client's request does.

## Test

`recover_ends_though_its_groups_were_moving` in `sim/tests/open_bugs.rs`, which is expected to fail.

## Cost

None yet.
