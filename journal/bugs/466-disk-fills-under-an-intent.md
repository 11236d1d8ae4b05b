# 466. A disk that filled under a large deleting intent left it undecided

**Status:** fixed. The tests are `a_transaction_ends_though_the_disks_fill_once_it_has_been_acknowledged`, on real nodes, and `an_intent_ends_though_the_disks_have_filled_beneath_it`.

**Found by:** an independent test of the fixes, before they were released. It is in 0.3.0 too.

## How it showed

Three nodes had disks of 500 MiB, and syncs of 150 ms. A transaction deleted 240 values of 64 KB outside its first account's group. Before that intent ended, another file
left 80 MiB free on its leader's disk, just inside the reserve. The transaction was acknowledged, but reads of its keys got `BUSY` for the 65 s that were tried, in three runs of three.
`history expire` did not help, and removing the file did.

## Cause

What was reserved for intents counted against every entry, on leaders and on followers. That included the steps that would have freed it, and the entries ahead of those.

## Fix

A reservation now only keeps a leader from beginning more. Steps that begin nothing have room of their own, down to a sixteenth of the reserve, and a commit takes
what its group's intents may store from there. [The design](../150-room-to-finish.md) has the options.

## Cost

A follower may hold more intents than it could commit at once, and then commits them in turn. If another program leaves a disk too little for the values that a commit moves, that
commit still waits for room, since it would end the process. An abort does not wait. With under a sixteenth of the reserve, no step passes.
