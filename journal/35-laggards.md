# Entries kept for a laggard never cause BUSY

**Status:** in use. Entries that leave memory now go to [the spool](13-catch-up.md), so the snapshots below are a last resort.

A follower that restarts while cut off from the third member stays silent, though its leader sees it as present. The
leader kept entries for it without limit, reached the node's budget for entries, and answered `BUSY` for all its
groups. `a_follower_that_restarts_behind_a_cut_link_makes_no_leader_busy` stages that in the simulator, and failed.

| Option | Verdict (by reasoning; only the last was built) |
|---|---|
| Treat a silent follower as an absent one | It mends this case, but not a follower that answers slowly, or waits for a snapshot. |
| Drop every laggard's entries once the budget is used | Sleeping groups keep the budget used. The slower of two healthy followers would then need a snapshot after each write. |
| **Count the two kinds of entry apart, and give up laggards in order** | Chosen. |

`BUSY` now looks only at entries that cannot be dropped: those not yet committed, synced and applied. The others are dropped
for absent and silent members once all entries take 384 MiB, and for members that are catching up at 512 MiB. A follower that
answers, and lacks at most 16 entries, is always waited for.

A sleeping group drops nothing until its next turn. So in the worst case what sleeping groups have retained comes on top of
the 512 MiB that cannot be dropped, where the two used to share that bound. [Bug 106](bugs/106-sleeping-groups-keep-entries.md) cut that to about an eighth.
