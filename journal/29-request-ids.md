# Request ids: reuse, and clocks that jump

**Status:** in use.

## A different write under a used id

A group remembered an outcome by id and deadline alone, so a different write under both was answered `Done` with the
first one's results. It now also keeps a 64-bit digest of the account and the operations, and refuses a mismatch as `INVALID`.

The API promises at most one run only for the same id *and* deadline. For the same id with another deadline there were three choices.

| Choice | Consequence |
|---|---|
| Run it, as before | A client that works out its deadline again for each retry pays twice, and is never told. |
| Give it the first outcome | That hides the client's bug until a retry comes after the first deadline, and then runs. |
| **Refuse it** | The client learns of its bug at the first retry. The API says that ids are unique, so no correct client sees this. |

The price is that a busy group's index is ordered by id and no longer by deadline, so forgetting removes from the
middle of a tree. An entry therefore forgets about 1,024 outcomes at most, where it used to forget 512 records of any size.

## A clock that jumps ahead

A group refused every deadline up to the latest that it had forgotten. When nodes and clients ran a day ahead for a few
seconds, that blocked the group's writes for a day. It now keeps up to six *gaps*: stretches of ten seconds or more in
which it forgot nothing. Closing a gap is always safe, so the only question is which to close. A quiet group cannot
tell a jump from a day without writes, and so is always full of gaps.

| Rule | Why not (by reasoning, except where a test is named) |
|---|---|
| Close the shortest | A group that is written weekly closes the gap of a one-day jump at once. |
| Close the oldest | Six writes during the jump push its gap out. |
| Close the one with the least length for its distance from now | Failed `writes_resume_after_the_clock_jumps_ahead_and_back`: a jump of 400 days makes the gap left by an earlier, shorter jump look stale. |
| The same, but measured also from the last time at which the clock was behind a forgotten deadline | Failed seed 2467 of the simulator, in which clocks jump 22 times in 19 s. |
| **That, with room for 48 gaps once the clock has been seen to go back** | Chosen. The extra room runs down again after the true time has passed the jump. A jump that the entries' times do not show is [made known by a backdated one](bugs/172-short-jumps-close-the-gap.md). |

A gap takes ten bytes of the group's summary. What remains:

- Outcomes forgotten at the moment of the jump have deadlines up to 60 s ahead. Writes with deadlines among those are refused.
- The deadlines used during the jump stay forgotten, so a day later the group refuses writes for about as long as the jump lasted.
- The rule is a heuristic. Seven jumps ahead in a row, or dozens in both directions, can still close the gap that matters.

## What else a jump touched

Move ids were forgotten after an hour by the clock of whichever node edits the map. So a jump ahead made a repeated move
start again, and ids recorded during the jump stayed for a day. An id now counts for as long as the map holds it. The map
drops it only if it is over an hour from the present, in either direction, *and* 1,024 newer ids exist. A jump can thus
still cut an id's hour short, but only in a cluster that takes over 1,024 commands an hour. [Bug 104](bugs/104-repeated-command-after-a-jump.md) has since ended that.

The metadata group's own writes carry no request id, and heartbeats, elections and repairs run on the monotonic clock.
The simulator now makes all clocks jump together, the clients' too, by up to 400 days.
Seeds 0 to 35,999 pass with that, and seed 16 catches the planted bug `block-after-clock-jump`.

## What it costs

A throwaway loop applied deposits with 5 s deadlines to one group in memory, three times each, in the `quick` profile on a
machine with a load of 59 on 32 cores. The times are rough, and the cost has not been measured on a cluster.

| Group | Before (8d0de33) | After (ef6062a) |
|---|---|---|
| 50,000 writes a second, 100 to an entry | 1.0 to 1.3 µs a write; a summary of 180 bytes | 1.9 to 2.2 µs; 222 bytes |
| One write in about 12 s | 1.5 to 1.8 µs; 55 bytes | 2.2 to 2.9 µs; 123 bytes |
