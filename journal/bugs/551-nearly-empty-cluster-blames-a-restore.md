# 551. A backup of a nearly empty cluster failed, and blamed a restore

**Status:** fixed. The test is `a_cluster_whose_only_key_comes_and_goes_is_backed_up`.

**Found by:** an independent test of the latest fixes.

## How it showed

A cluster's only key was put and deleted in turn. Of 177 backups, 4 failed with "a restore may be filling it".

## Cause

Since the fix of bug 524, a backup of an empty cluster fails if it meets a key. Two listings decided whether the cluster was empty, and both could miss a key that the cut between them held.

## Fix

The cut itself is read in place of the second listing. The check stays for all nodes, since no map counts restores before cluster version 10, whatever release its nodes run.

## Cost

The groups of an empty cluster are read twice, where it was listed twice.
