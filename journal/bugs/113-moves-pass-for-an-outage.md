# 113. `status` and `/healthz` took moving groups for an outage

**Status:** fixed.

**Found by:** an independent check of the promises.

## How it showed

With 400,000 groups, `status` twice failed over 2 or 3 groups while as many were moving. With 60,000 groups on five crowded nodes, and leaders moved 40 at a time,
27 of 95 calls failed, and every group that they named had been moved. In another run `/healthz` failed 18 times in 24.

## Cause

A node rests for up to a second between censuses, so those of one look are taken at different times. If a group changes its leader between them, no two agree.
`/healthz` looked once. `status` looked twice, but a node that was resting gave both looks the same census.

## Fix

While some group seems unable to serve, both look again, each time after the last look has ended, and up to four times in all. A group counts if any look found that it could serve.
Every census is still taken after the question was asked. `status` does not ask a silent node again, and a node begins no look after 2 s, so a node that hangs costs no more than before.

## Test

`a_handover_that_spoils_two_looks_is_no_outage`, `a_group_that_one_look_misses_does_not_fail_the_probe`.
Beside those 95 calls, on the same cluster, none of 79 failed with the fix. `/healthz` still failed twice in 31, where one look can use up its 2 s. That is [bug 135](135-slow-look.md).

## Cost

In a real outage, `status` takes a second and two looks longer, and a probe up to 2 s and one look.

## Review

No outage was hidden. Two of five nodes were killed, paused, or killed and one of them restarted. All nine calls of `status` that followed, five of them at once, counted the same 599 groups of 2,000,
and `/healthz` failed each time. `status` took under 2 s, or 7 s beside paused nodes. `a_handover_that_spoils_two_looks_is_no_outage` fails without the further looks.

By reading, a group that serves during any one of the four looks counts as serving, so an outage that begins during a call may show only in the next.
