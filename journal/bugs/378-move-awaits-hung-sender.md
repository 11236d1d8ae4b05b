# 378. A move waited without limit for a sender whose disk hung

**Status:** fixed. The test is `a_follower_keeps_an_order_only_while_copies_leave_for_the_receiver`.

**Found by:** an independent test of replication and disks.

## How it showed

Four of eight groups had not moved after 75 s, though two sound copies served each.

## Cause

The follower said that it was still sending, whether or not a byte had gone.

## Fix

It gives the order up if no part of any snapshot has left for that node in 10 s, or if its store has stalled. The leader then asks the next member.

## Cost

A sender that needs over 10 s to prepare its copy is passed over too, so a snapshot may be sent twice.
