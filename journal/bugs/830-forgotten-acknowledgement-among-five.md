# 830. Among five voters, a forgotten acknowledgement made a majority with a later one

**Status:** fixed.

**Found by:** the model of recovery, once it was given five voters and two faulty disks. The metadata group has had five voters since version 0.1.

## How it shows

A leads. B acknowledges an entry, and its disk goes back in time. C, D and E answer B's next boot before they have the entry, so only A's floor covers it.
C then acknowledges the entry, and A commits it on its own copy, C's and the one that B has forgotten. A's disk is destroyed, which lifts its floor, and B, D and E elect a leader without the entry.
An edit of the map that was reported done is lost, though three of five disks are sound. A forgotten vote can give one term two leaders in the same way.

## Cause

The rule takes it that whoever else counted towards a majority had the entry when it answered. Among three voters that holds, since one acknowledgement completes the majority.
Among five, the first acknowledgement waits for a second, and a restart fits between them.

## The fix

Each vote and acknowledgement in a group that may have five voters comes to its replica with the boot that gave it. Before a leader counts one, it drops what it has not yet committed of those whose boots are superseded,
and a candidate gives up its campaign (`replica/member/promises.rs`). C's frame cannot arrive before that news, since every frame waits for its sender's roll of boots.
[Entry 310](../310-five-voters.md) has the options, and the model's results.

## Tests

`an_edit_is_not_committed_on_an_acknowledgement_that_was_forgotten_before_the_next_was_given` and `a_vote_that_was_forgotten_before_the_next_was_given_elects_nobody`.
The planted bug `old-boots-count` takes the fix out.

## Cost

The metadata group looks up as many as four boots for each acknowledgement.
