# 415. Nobody stood for election beside a voter that had forgotten its promotion

**Status:** fixed. The test is `a_follower_that_is_cut_off_from_a_useless_leader_stands_once_the_third_voter_seeks_one`.

**Found by:** the simulator, in seed 502000935, which fails on b7620627 too.

## How it showed

A group had a connected majority, and did not serve for as long as a link stayed cut.

## Cause

Its leader had stepped down, and could not win again. The one member that could was cut off from it, and had missed that word. It did not stand, since the third voter's node still saw the old leader's, and so seemed loyal.
A voter shows that it is not by asking for votes. This one's disk had gone back to when it was a learner, so it never asked.

## Fix

Such a replica already tells every member that it seeks a leader. A follower now takes that as it does a request for votes, and may stand.

## Cost

The group still waits for that word, which comes every 20 to 30 s. A follower may send pre-votes in vain. No message changes. It was not tried on real nodes.
