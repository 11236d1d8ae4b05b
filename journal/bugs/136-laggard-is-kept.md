# 136. `keep-copy` on a laggard condemned the only copies that held the writes

**Status:** fixed.

**Found by:** a tester of the operator's tools, on real processes.

## How it showed

A node came back beyond the spool, and `keep-copy` named it before its snapshot had come. Both current copies were condemned, and the group served nothing, even after restarts. `--reinstate` was refused, since the laggard's copy was not condemned.

## Cause

Neither the command nor the nodes compared how far the kept copy had come. A laggard cannot lead, and a condemned copy is sent to nobody.

## Fix

A node condemns its copy in favour of a named one only once that has applied as much as its own had (`scrub/condemn.rs`). The command checks the same before it asks its question, and says that the copy lacks acknowledged writes.
`--reinstate` is no longer refused for the sake of a copy that is behind, so a group that is already in this state has a way out.

## Test

`a_copy_that_lags_is_not_kept_in_place_of_those_that_hold_the_writes`.

## Cost

A follower that stays over 2 s behind cannot be kept until it has caught up.

## Review

The reproduction passes. A group that the earlier build had left in this state came back whole with `--reinstate`. Over 50 runs of `keep-copy` on a busy group, with the kept node paused, restarted or on a slow disk, left no group dead. Two counters ended exact.
If the kept copy is replaced by a snapshot while the command waits, it fails after 10 s with "no other voter shows a sound copy", which does not name the reason. That does no harm.
