# 203. With the third node down, the advice after failed mounts still went round

**Status:** fixed.

**Found by:** a tester, in the review of [bug 178](178-advice-goes-round.md).

## How it showed

Of three real nodes, two had been rebuilt on interim disks and then put back on their old ones, and the third was down. `status` said to start node 1 on its interim disk, then on its old one, then on the interim one again.
It never got as far as node 2, so the groups stayed stopped for as long as the third node was away. Nothing was lost.

## Cause

A node was told to stay on a provisional disk only for groups that had a majority with it. These needed two disks put in, and had none after the first.

## Fix

It is also told to stay for groups that have stopped, if that disk is one of their voters (`Mounts::groups_resting_on`). A disk that they are only moving to may still be taken out.

## Test

`an_interim_disk_that_was_put_in_again_is_not_advised_out_while_the_third_node_is_down` uses real nodes, and
`groups_that_have_stopped_still_need_an_interim_disk_that_votes_but_not_one_that_is_arriving` covers the rule. Both fail without the fix.

The script that had gone round now puts in both interim disks. With the third disk lost for good, `status` then offers to destroy that, and the groups serve with every write.
The script of bug 178, on three to five nodes under writes, ended on the old disks with every write in nine runs of nine.

## Cost

While groups are stopped, an old disk may be put back later than it could have been.

## Review

A tester read the fix and ran its tests, which pass. The new clause only adds to the groups that rest on a disk, so it can keep a disk in longer, but never advises one out. No new fault was staged.

A second tester followed the advice on real nodes in four runs: with the third node down, back early, or lost for good, and on four nodes. The advice never went round, and each ended on the old disks with every write.
On four nodes, every group stayed stopped until the third returned. `status` said to keep both interim disks, but not to put either in. Whether that would have helped was not tried.
