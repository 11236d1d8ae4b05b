# 418. Nobody stood for election beside a voter that had missed its promotion

**Status:** fixed. The test is `followers_that_are_cut_off_from_a_former_leader_stand_beside_a_voter_that_missed_its_promotion`.

**Found by:** the simulator, in seed 222001125 on 1925a8c0. It was not tried on real nodes.

## How it showed

The metadata group had a connected majority, and did not serve for as long as some links stayed cut.

## Cause

As in bug 415, followers that were cut off from a former leader took another voter for loyal to it. That voter still held itself for a learner, so it asked for no votes. Unlike there it had forgotten nothing, so it sought no leader either.

## Fix

A former leader that cannot win says every 2 s that it does not lead. A learner without a leader that hears this now tells every member that it seeks one.

## Cost

A few small messages every 2 s while that lasts. No message changes its format.
