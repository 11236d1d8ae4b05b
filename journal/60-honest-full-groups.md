# An honest benchmark of full groups

**Status:** in use. Nothing here has been run at full size.

**Problem.** An outside driver, with many accounts in each group and data several times the nodes' memory, had 47% and 37% of its quiet writes refused or late. `storm-full` had never missed more than one in 10,000.
Counting by thread showed what it hid:

| In `storm-full` | On a real node |
|---|---|
| The wave removed two thirds of a node, so files died almost whole: 2 to 6 MiB written for each removal | One group in 120 goes, and every file that holds one of its keys is rewritten: 71 to 77 MiB |
| Each account was written every 30 s, and had just been filled | Every 40 minutes. After a start, 71% of postings read the disk. |
| Nothing was ever deleted or read | The data turns over in 30 hours |

**Choices.** These were weighed, not measured.

- *Both waves, not the sparse one in place of the large.* With only 25 moves, the scenario would have become easier on snapshots. The sparse wave and the restart come first, since the large wave rewrites the store.
- *1,000 accounts a group.* That is 3 million balances in 1 GiB, as a real node has 48 million in 16. The true rate for each account would need 16,000 a group, which has only 9,118 entries.
  The true rate for each group would be 333 postings a second, which tests nothing else. So the whole rate stays, and `full-keys` is for reads.
- *Ageing by replacement.* A share of the entries is first written under other keys. A second pass over all accounts deletes those and writes the real ones, so the store has tombstones, and balances in several runs.
  The first ones have values that fail the check, so one that comes back is a wrong answer. Ageing by the quiet load itself would have taken 23 minutes for one turnover.
- *Costs by the names of threads,* from `/proc`. That works on any build. Subtracting a calm window would have drowned 25 removals in the merges. Its weakness is that work which moves to another thread moves to another figure.
- *A flag for small files.* A file's size follows the disk's, so no setting gave 15,000 of them.
- *`backup`, `catch-up` and `empty-disk` keep the earlier data,* now called `full`, so that their runs stay comparable.

**What small runs showed.** These are single runs on a crowded machine, so only the bytes mean anything. The groups were full, and each node had 512 MiB.

| Run | Groups removed | A move: MiB read, written | A removal: MiB read, written |
|---|---|---|---|
| `storm-full` on 320 groups, the large wave | 100 of 240 | 10.4, 2.2 | 2.5, 1.4 |
| `full-aged` on 160 groups | 1 of 120 | 7.3, 2.3 | 20.7, 18.8 |

At a tenth of its size, `full-files` had 1,503 to 1,552 files a node. At a five-hundredth, `full-disk-traffic` reached the 40 and 50 MB/s that it was asked for.

**Wrong guesses.** The first version divided the cleanup's cost by the fall in pending cleanups. They end together, after the last sample, so it found that none had finished. A window that awaits them now settles that.

A short window was expected to give the bytes of a posting. It gave 8 to 20 kB, since the merges that the filling had left were still going on. So `full-aged` warms up for a minute, and then posts at 25 times its true rate for five.
