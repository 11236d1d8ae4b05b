# 42. On slow disks, elections and moves never ended

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

With syncs of 800 ms on every node, a move among four running nodes did not end in 70 s. With 600 ms, groups whose leader was killed elected no other in 45 s, for as long as clients waited.

## Cause

There were four. The simulator found the last two once the first two were fixed.

1. A write that had waited 700 ms made its node absent. That started elections, which write.
2. With a client waiting, a candidate started again within 0.9 s, and so discarded the votes on their way.
3. A reply that must wait for the log is a write of its own. The replies to one member's hopeless pre-votes followed each other without a gap, and the others never campaigned, since they wait for an idle log.
4. A leader transfer allowed 400 ms for the requests in flight. Under load a leader that was being moved could never hand over.

## Fix

1. A log has stalled once a write has waited three times as long as its own recent syncs, between 700 ms and 10 s. A disk that is merely that much slower than its peers' gives up its leaderships at once, and keeps its vote.
   It goes by its own syncs and not by its peers', so that a group whose majority is slow in a fast cluster serves too. A slow disk keeps syncing, so that the measure stays fresh.
2. A candidate waits three times as long as its own vote took to sync, and twice as long after each candidacy with no result.
3. Writes that hold no entry, term or vote no longer hold up a campaign.
4. A transfer that fails with requests in flight, or that a move or repair needs, gets twice as long the next time, up to 12.8 s.

Syncs of up to 1.5 s were tried. An edit of the map still has a deadline of 3 s, so far slower disks can hold up moves.

## Test

The four tests in `sim/staged/slow_disks.rs`, which also passed on 160 seeds each, and `a_log_that_is_slow_has_not_stalled_and_one_that_hangs_has`.

## Cost

A disk that is already slow and then hangs is noticed later, after 10 s at most. One whose syncs take up to about 5 s is no longer fenced or given up on. Requests can be held for longer by a transfer that keeps failing.

## Review

Both reproductions held again. With real processes, one disk of three at 2 s or 4 s a sync delayed the writes of 12 groups by 0.8 s at most. With that disk at 2 s and another node killed, all took a write after 21 s.
In the simulator, a vote that is lost after the candidate's disk has hung for up to 4 s costs under 3 s (`a_lost_vote_costs_little_after_the_candidates_disk_has_hung_once`). No breach of safety was found.

One slower failover was found, and fixed. After several transfers had failed, a leader went on holding requests, for up to 12.8 s, for a successor that had died.
It now gives up as soon as that one is absent (`a_leader_stops_holding_requests_for_a_successor_that_has_died`, which failed first).
