# 548. A leader behind slow links took no write

**Status:** fixed. The tests are `a_leader_whose_leases_end_before_they_reach_it_takes_writes`, `so_do_all_leaders_if_all_links_are_that_slow` and `such_a_leader_dates_no_later_write_before_a_time_from_now`.

**Found by:** an independent test of the fixes of ledger time, before they were released.

## How it showed

The links of one zone had a round trip of 2.2 s. The groups that were led there took no write for 90 s, and `status` exited 0. No release had this.

## Cause

A [lease](../149-one-interval.md#now) lasts 2 s from when the leader sent a heartbeat, so each had ended when the answer came. Writes waited for one that was still running.

## Fix

A write needs only leases that end after it arrived. If it was sent after `Now` replied, those have brought that time, as before. If it was sent earlier, it may have either date.
Such leases come however slow the links are. No message changes, and `Now` waits no longer. The oracle [goes by arrival too](../checks/changed-tests.md#writes-that-overlap-a-call-of-now).

These were not built:

- Giving way does nothing if all links are slow.
- Leases that grow with the round trip need a limit, since a node that restarts has forgotten what it granted. They also make `Now` slower.

## Cost

A write waits for as long as the round trip exceeds 2 s, and up to two heartbeats more. A queued request is 8 bytes larger.

## On real nodes

The longest time for which a group took no write, in one run of 90 s each:

| Round trip | With the fix | Before the leases |
|---|---|---|
| 2.2 s, one zone | 5.2 s | 4.8 s |
| 2.2 s, all links | 5.4 s | 4.9 s |
| 6 s, one zone | 87 s | 53 s in 0.3.0, and 69 s just before them |
| 6 s, all links | 90 s | 78 s |

So 6 s is too slow with or without leases. In the simulator that is because a leader gives way after 5 s without progress.

At 2.2 s `status` said that some of these groups could not serve, though they did. By reading, it counts no follower that has kept its leader waiting for over a second, so its verdict depends on the moment. The runs without leases did not show that.

## Entries without leases

The entry that settles a backlog takes a time, and waits for no lease. It dates no change: each one that it moves to history has its time already.
Nor does the finality of a cut rest on leases, but on closings and the group's own time, which no entry lowers.
