# Backups as cuts

**Status:** in use, for `backup`, `export`, `trial-balance` and `audit`. Closings now spare idle groups the entry that is described here, which [a later entry](125-history-on-disk.md) times. [Another](124-ties.md) bounds a page.

## The problem

Each group was read as of a moment of its own. Under payments five exports of five did not sum to zero, and a backup restored to -50,000.
A cut must undo what a group has done since its time, for hours and beside a hot account, and must still not rest on one unchecked copy.

## Choices

Only the chosen form of each was built, so the others have no numbers.

**Undoing is one pass, which is also the proof.**

| Way | Memory | Proof |
|---|---|---|
| Gather the later changes, and lay them over the scan | 360 million keys for an hour of 100,000 postings a second | Needs a second reading |
| Look up each key's past value, as a statement does | None, but a seek for each key | None: the sums cover only whole sections |
| **Merge keys, standings, pages and preimages** | 32 KiB for each | Each record is added up as it is used |

For that, preimages had to sort as their keys do. They began with the key's length, and now end with a terminator of the same size. Standings moved into the sum of history, so that no outcome or intent need be read.
The price is that a group which has changed since the cut has all its history read, even for a trial balance.

**The node makes the barrier, and not the command.** A node already had its leader confirm it before each group. That read became the bare entry. A `Statement` from the command would have taken three rounds more,
all through one client, and outside the governor's pace. The node refuses a time beyond `Now`, or any reader could send all ledger times far ahead.

**A backup carries pages and preimages as they are stored,** under their accounts. Changes in the API's form would need a lookup for each replaced value, which no sum covers.

**A restore has an operation of its own.** It stores only what is missing, and only in a group that has no change of its own, so not even an admin can edit a live history with it.
I tried to find a rule that would let a restore into a cluster whose few keys had been deleted again. But two histories of one account cannot be joined, so such a cluster is now refused.

**A sole voter takes steps that begin nothing.** A ledger that has lost its metadata group gets no further copy, and must be backed up as it is. That needs an entry, and its intents must end.

## What it costs

Five nodes, on 32 cores with a load of 100 to 120 from other work. **Each figure is one run,** in seconds, with the nodes' seconds of CPU in brackets. Trust those more.

| | `backup` | Again | `export` | `trial-balance` | `audit` | `restore` |
|---|---|---|---|---|---|---|
| 1,000 groups, 166,000 keys: 79fb89a9 | 2.7 (5.0) | 0.8 (0.7) | 0.9 (1.4) | | | 2.0 (4.5) |
| With bare entries | 1.3 (4.0) | 0.8 (1.6) | 1.5 (2.0) | 0.5 (0.9) | 1.3 (2.0) | 2.5 (6.5) |
| 400,000 groups, 20 keys: 79fb89a9 | 12 (19) | 13 (16) | 19 (15) | | | 64 (60) |
| With bare entries | 14 (52) | 15 (49) | **53** (78) | 17 (58) | 15 (59) | 38 (84) |

History made the smaller backup 43 MB, from 34. The restore no longer lists the whole cluster before it verifies. The export's 53 s came after its walks were made longer, which I had expected to be enough.
A call still handed a thread over for each group's head, and woke two for each piece. It now reads heads that are in memory at once, and sends small pieces together. **Neither that nor closings has been timed at this size.**

With closings, a backup of 100,000 written groups took 10.8 s beside 3,000 postings a second, whose p99 went from 29 to 47 ms. The machine's own limit was then 12 ms, so that does not show whether the pace is right.

## What went wrong

- **A preimage that was loaded twice counted twice,** and all three copies then failed their proof. A shortcut took a group without pages for one without history. The test of an interrupted restore found it.
- **A load raised its group's time, but no node's.** `Now` then lay before the restored writes, in a cluster whose clocks were behind.
- Expiry takes a page's preimages out of the sums without reading them. Amid a restore they may not be there yet, so a group expires nothing until its last load. That was seen before it was built.

## In the simulator

Seeds with payments take backups from any copy, amid all faults, and compare each reading with the replay. A whole backup is loaded into the ledgers of another number of groups, shuffled, with repeats and expiry, and its statements are checked.
Only one staged test restores into a whole cluster. At 66eaf3ca, 3,000 seeds from 400,020,000 restored 2,824 backups with no failure. Of their readings, 3,987 undid settled changes, and 3,087 more met unsettled ones.

| Planted | First caught by |
|---|---|
| `backup-skips-intents`, `backup-without-barrier`, `backup-keeps-unsettled`, `backup-undoes-only-last`, `load-lets-expire`, `load-leaves-time` | One of the first 9 seeds |
| `load-counts-twice` | Seed 400000089 |
| `load-unheard` | The staged test |

## What is left

- A trial balance reads every key, since only a whole section can show that a balance is not in it.
- A later backup copies all the history of a group that has changed, and so does one after each expiry.
- A page of over 256 KiB could not be loaded. That takes several of the largest transactions in one account, with the very same time.
