# 245. A member that refused clients for lack of memory did not campaign for them

**Status:** fixed.

**Found by** the simulator, with seed 50719 at 401f03b1.

## How it showed

After a crash of most nodes, a group with all its voters present had no leader for the 30 s that the simulator allows. No answer was wrong.

Only one member could win, and the other two had missed the move that made it a voter, so they never asked it for a vote. Its last entry was uncommitted, and filled its node's memory for entries. It answered every client with `BUSY`.

## Cause

A member campaigns at once only if a request is in its queue. One that is refused for lack of memory never gets there. So this member waited for its turn as in an idle group, which for the third in line is 40 to 60 s. And only an election could free that memory.

## Fix

A client that a follower refuses for lack of memory counts as waiting (`replica/member/intake.rs`). It is refused as before. The other refusals at that door are made only by leaders.

## Test

`a_client_that_is_refused_for_lack_of_memory_still_brings_on_an_election`. It fails without the fix.

The fix shifts that seed's run. So the seed was also replayed at 401f03b1 with the fix applied to that one member alone. The member was then elected 0.4 s after its restart, and the run passed.

## Cost

A follower that refuses a client now sends its leader a doubt, as one that redirects a client does. No format changed.

## Review

A tester who did not write the fix read it, and found no fault. Five real nodes were flooded with large writes, each sent to any node, until some were `BUSY`. That brought no election.
After a kill and a restart in the flood, every group took a write. It was not established that a follower gave any of those refusals, and the simulator's case was not staged.
