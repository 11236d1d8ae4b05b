# 115. A manual that tests keep true

**Status:** in use.

## The problem

The README, the changelog and docs/ had 36,000 words. One page of 10,700 held everything for operators, the guarantees were
interleaved with names of tests, and the figures of five builds stood side by side. Of all its shell commands, tests ran only the
first payment and the recipe for archiving. The guarantees did not state that transactions are strictly serializable, and exit code 74
was in no list of codes.

## What to keep

The aim was about 11,000 words, with no promise weakened and no limit lost. Those two conflict: the old text was already terse, and
most of its length was limits that still hold.

| Option | Words | Cost |
|---|---|---|
| Cut to the aim | 11,000, not written | Thresholds and rare procedures, such as failed mounts, would be only in the code. |
| **Guides for tasks, and tables for look-up** | 18,500, and 4,400 of hand-written reference | Well over the aim, though no page has more than 2,500. |

Earlier results moved to [two](investigations/results-on-one-machine.md) [pages](investigations/results-on-many-machines.md) here.

The new pages were written section by section from the old. A script then listed the 668 quantities and code spans of the old pages,
apart from those on benchmarks, and looked for each in the new. That found the values of two metrics' labels, `report_voted_out`,
`Accounts.List` and `Changes.Now`, which were put back. The other misses were old results, or names that the generated pages, the alerts or the
proto hold. The script cannot see a lost condition that has no number or name.

## How it stays true

| Check | Catches |
|---|---|
| Commands, exit codes and metrics are generated, and compared in tests | A flag or metric that changes, and an argument with no help |
| Every `quillmark` command in a page is given to the real parser | A renamed command or flag, even in a block that cannot be run |
| Tests type the pages' blocks into a cluster that was deployed by the page on deployment | A procedure that no longer works |
| `scripts/check-links` also reads alerts and code | A runbook that points nowhere |

The tests stand in for systemd by running the unit file's command line. The blocks for `up`, S3, Kubernetes, shelved copies, `mend --accept`,
the endless `changes` and the benchmarks are only parsed.

## Wrong guesses

- The metrics' help was expected to serve as it was. A dozen texts leaned on their neighbour in the source, such as "Free space on it".
- One test replaced node 4's disk, and then gave that node up. `cluster destroyed` rightly refused to guess at a second disk. They are
  two tests now, and the page says when `--disk` is needed.
