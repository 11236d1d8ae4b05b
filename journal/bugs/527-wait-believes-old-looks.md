# 527. `cluster wait` succeeded on what it had seen earlier

**Status:** fixed. The tests are `an_earlier_look_does_not_hide_an_outage_that_has_begun_since` and `only_the_last_few_looks_count`.

**Found by:** an independent test of the operator's tools.

## How it showed

A disk filled while the command waited for another node. When that returned, it said that every group could serve, and none could.

## Cause

One look misses a group whose leader is changing, so looks are joined. A group that had served in any look of the wait counted for good.

## Fix

An earlier look says nothing for a group that has since lost a voter, or has one on a full disk. And only the last four looks count, whatever else may have gone wrong.
`status`, `safe-to-stop` and the probes join their looks in the same place.

## Cost

Four looks' sets of groups are kept in place of one.
