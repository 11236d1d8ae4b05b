# 324. One node that was cut off raised the alert for a total outage

**Status:** fixed. The tests are the first three of `deploy/alerts.test.yml`.

**Found by:** an independent test of the operator's tools.

## How it showed

`quillmark_groups_unavailable` was 0, 0, 0, 0 and 11 while every group served, and the rule paged.

## Cause

A node counts every group that it gets no word of, so its count is an upper bound. The rule and the manual took the greatest.

## Fix

They take the least. The alert for missing copies also stays silent while any node finds all groups sound. [The design](../141-verdicts.md) has the options.

## Cost

Operators must load the new rules, and change their dashboards. The node that is cut off still fails its own `/healthz`, since it cannot tell that from the death of all others.
