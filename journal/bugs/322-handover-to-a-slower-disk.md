# 322. Handing the lead to a slower disk set off needless elections

**Status:** fixed. The test is `the_lead_is_handed_back_in_one_election_to_a_disk_that_is_slower_than_the_leaders`.

**Found by:** an independent check of the project's record.

## How it showed

With syncs of 30 ms on two nodes and 250 ms on three, one restart was followed by 389 elections that nobody asked for.

## Cause

The successor was given three syncs at the pace of the leader's disk. The leader went on proposing too soon, so the successor deposed it and then lost.

## Fix

It is given three at the slower pace of the two disks. Heartbeats already carried that.

## Cost

Requests wait that much longer for a slow successor that does not take over.
