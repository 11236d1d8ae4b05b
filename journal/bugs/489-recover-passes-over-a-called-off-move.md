# 489. `recover` succeeded, and left a group without a majority

**Status:** fixed. The test is `a_laggard_that_knows_the_voters_from_before_a_move_cannot_tell_of_the_return_to_them`.

**Found by:** seed 9000000933, on 340e84de. It was not tried on real nodes.

## How it showed

A move was called off, and two disks were lost just before the group had left joint consensus. `recover` called the group alive, each time that it was given. The group never elected a leader.

## Cause

One survivor held the entry that ends joint consensus, and did not know it to be committed. The other lagged so far that it knew only the voters from before the move, who were the same.
`recover` compared only the voters, and so expected the laggard to tell the first that the entry was committed.

## Fix

Survivors also give the version of the map that each membership was made for, and an earlier one tells of no later one.
The rule is unchanged, and so is its model: a group is lost if no survivor can win an election.

## Cost

Two more fields in a reply to the command. A survivor that runs 0.3.0 gives neither, and is judged as before.
