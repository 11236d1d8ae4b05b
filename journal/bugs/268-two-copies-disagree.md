# 268. A group acknowledges no write while its only two copies disagree

**Status:** fixed by [proved copies](../49-copies.md). Each of the two proves its copy, and the one that fails takes a snapshot of the other. The test is `a_group_whose_only_two_copies_disagree_goes_on_acknowledging_writes`.

The rest is as it was written for version 0.2, when its status was: open. It came with [the fix of bug 254](254-backup-lacks-a-damaged-leaders-write.md). No data is lost, and no answer to a write is wrong.

**Found by** a tester of that fix, on three real nodes.

## How it shows

One member is away, and bad memory has changed a value on the other follower. A write's guard meets that value. Every later write then runs, but ends as `OUTCOME_UNKNOWN`, and `status` said that the group serves.
That showed in three runs of three. It did not with the damage left out, with the third member up, or on 8e6a2685. It ended within seconds of the third member's return.

## Cause

The two copies gave that write different outcomes, so their versions differ from then on, and neither corroborates the other. With only two, the scrubber replaces neither.

## Why it stays

Two copies cannot tell which of them is sound. To answer from either would bring back bug 254, which lost an acknowledged write, so that fix stays.

## What was fixed

`status` now counts such a group as stopped, and its leader as having no quorum. A leader remembers which voter contradicted a write that none corroborated, and does not count on that one alone (`replica/member/condition.rs`).
It forgets that when a write is corroborated, when it has sent that voter a snapshot, or when it stops leading. Nothing but the census reads this, and no message has changed.

So a new leader counts the group as serving until its first such write. And the group counts as stopped though it serves reads, and though the copies may still agree about other writes, until one of those comes or the third member is back.
Each replica takes 16 bytes more.

## Test

`known-issues/plain/two_copies_disagree.py` is expected to fail. In one run each, `status` exited 0 in it before that change and 1 after, and the cluster was healthy once the third member was back.

`a_group_whose_only_two_copies_disagree_counts_as_stopped_until_that_may_have_ended` fails without the change.

## Review

A tester read the change to `status`, and staged it on real nodes, once for each way out. Only reports of health read it, among them `/healthz`, `/readyz` and `cluster wait`.
It did not stick: the group counted as serving after the third member came back, after a move took the damaged copy away, and after `cluster destroyed` and `keep-copy`.
It counted as stopped again when the third left before the damaged copy had been replaced, and a write then did end as unknown.

Repair does not end such a stop: the new member stays joining while the two copies are in dispute, as it did before the change. If the third is gone for good, it takes `keep-copy`.
