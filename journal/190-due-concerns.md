# A replica that runs only the concerns that are due

**Status:** in use.

## The problem

A calm posting took 121,600 instructions in the core, over seven turns of three replicas. They lay in 2,483 cache lines of code, about five times what
the processor's first cache holds, and ran at 0.4 ns each. Each turn asked every concern of a member whether it had work: elections, moves, leader transfers,
reads, prunes and the rest. Each concern then asked the view and Raft the same questions again.

[An earlier entry](64-steady-path.md) declined a second replica for steady groups, because it would have had its own copy of every rule. So the aim was to
skip work without writing any rule twice.

## The design

**Each concern has a test of whether it is due** (`member/due.rs`), as a dirty flag does in a user interface. Ours differs in that nobody sets a flag. The test reads the
state that the concern would read first, such as whether any request is queued. So a new kind of input cannot forget to mark a concern.

**The simulator checks the tests.** In 7 turns of 16, and in every turn of the replica's own tests, a concern that is not due runs all the same. The member and the effects
are hashed before and after, and must be equal. A test that says yes too often costs only time. One that says no wrongly is a panic that names its line.

**The view is asked once a turn.** `Placement` says whether the group is *stable*: it is not being moved, and its three replicas are present and willing to lead.
That one fact shows that resigning, reconfiguring, transferring the lead and campaigning are not due.

**Raft's marks are copied** after each event: the role, the term, the end of the log and the commit index. Their readers no longer ask which engine holds them.

## What each change gained

These are counts for one posting by `scripts/count-instructions`, without link-time optimisation. Each row includes those above it, and [the next entry](191-parking-in-place.md) has two of them.

| Change | Instructions | Gain | Cache lines of code | Allocations |
|---|---|---|---|---|
| Version 0.3.1 | 121,571 | | 2,483 | 41 |
| Raft's marks, and inlining across crates | 114,479 | 7,100 | 2,415 | |
| One look at the placement | 112,537 | 1,900 | 2,407 | |
| Concerns that are due | 106,456 | 6,100 | 2,338 | |
| Parking in place | 97,650 | 8,800 | 2,178 | |
| Drafts in reused records | 92,164 | 5,500 | 2,181 | 13 |
| Short varints, plainer gaps of forgotten deadlines, and inlining in the ledger | 89,214 | 2,900 | 2,127 | 13 |
| Rare cases moved out of line, and lists of members that are not built | 84,464 | 4,800 | 2,089 | 13 |
| One entry held without a vector | 84,314 | 150 | 2,076 | 10 |
| Messages passed by reference | 82,831 | 1,500 | 2,059 | 10 |
| [Fewer searches among a draft's keys](192-cost-of-a-payment.md) | 82,340 | 500 | 2,084 | 10 |

Two things make the gain in a node smaller than this. Link-time optimisation already did some of the inlining, and took 0.3.1 to 112,000.
And these counts use glibc's allocator, whose calls cost more than those of the node's jemalloc.

No change was meant to alter behaviour. So 180 seeds of 15 kinds were run before and after, and every count in the simulator's report stayed the same.

## What is missed

The aims were 60,000 instructions and 1,200 cache lines. **Both are missed.** The three drafts still take 38,400 instructions and about 840 lines, of which a quarter
of the instructions are hashes that stored formats fix. The profile is flat: no function of ours has 4% of the whole.

Most of the lines that remain are only partly used, since rare branches lie between the usual ones. A compiler profile sorts those out better than hands can.
With one, the 82,831 became **69,856 instructions in 1,499 lines.** That profile came from the counted loop itself, so it is a best case.

## Options that were not taken

| Option | Why not |
|---|---|
| Bits that inputs, timers and views set | Each new input would have to set the right ones. The tests of state, with the check for the simulator, cost a few instructions each. |
| Running a batch in stages: all steps, then all drafts, then all stores | It pays if a stage's code stays in the first cache from one group to the next. A draft alone needs about 840 lines, and that cache has 512. A calm round has about two writes, and each stage would visit the replica again. It was not built, so this rests on counts and not on a timing. |
| Keeping the placement from turn to turn | A quiet group is written every 12 s, so three turns in seven would look it up anyway. A look costs about 200 instructions. |
| A new encoding of messages | The three that a write needs already have fields of a fixed width. |

## Wrong guesses

- **That asking every concern was most of a member's cost.** Skipping them gained 6,100 of about 65,000. Moving large values and allocating cost more than twice that.
- **That overflow checks slow the libraries that hash.** Turning them off there changed nothing.
- **That a vector of one entry was dear.** Holding the entry in place made every message 32 bytes larger, and moving those took back the gain. It is kept for its allocations.
