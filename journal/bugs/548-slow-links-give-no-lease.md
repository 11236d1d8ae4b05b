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

## Entries without leases

The entry that settles a backlog takes a time, and waits for no lease. It dates no change: each one that it moves to history has its time already.
Nor does the finality of a cut rest on leases, but on closings and the group's own time, which no entry lowers.
