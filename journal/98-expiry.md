# Expiry

**Status:** in every node. [A later entry](125-history-on-disk.md) has the half hour, and refuses the feed by account. [Another](135-expiry-needs-a-majority.md) ends early expiry.

## The problem

History must go without a delete for each record, which would cost more than writing it did. Copies must still add up to their sums, though each merges at a time of its own.
And each account is promised its own `TOO_OLD`, and keeps its changes from its first payment on, yet a plain write cannot afford a lookup.

## A cutoff for each account

An entry of expiry walks a group's pages, takes the old ones out of the sums, and stores a *cutoff* for each account that has lost any. Whatever lies under a cutoff is gone in law:
no read and no frozen copy shows it. A cutoff sorts before its account's records, so a merge meets it first, and needs no lookup.

| Choice | Why | What lost |
|---|---|---|
| The walk finds an account's first payment in its pages | A write pays nothing | A flag in the account costs every plain write a lookup. |
| A cutoff is a record, in both sections | It travels in snapshots and backups as any record does | One time in the head makes an account too old for its neighbour's sake. |
| A page tells its preimages' weights, by a word that is there only if one is unusual | Expiry reads a few bytes for each change, and no old value | Preimages sort by key, so finding the old ones means reading all. |
| Heads say how old their oldest page is | A node wakes only the groups that are due | |
| Plain changes may outstay by a quarter | A busy group gets four rounds a day, each of which writes two records an account | |
| History has a table of its own in the store | Its keys stay out of [the sieve](75-sieve.md), and out of the merges of the entries | |
| A file is rewritten once a third has expired (`compaction/thinning.rs`) | | I first merged the whole table. A busy account's old files overlap nothing, so they were only moved, and nothing was freed. |

A step takes 256 accounts or 128 KiB, and a node makes at most 400 a second.

## Room

A delete now only moves its value, which broke six tests of full disks. Three rules mend them.

1. A node whose history exceeds its spare room has the older half of its plain changes expired, and a full one all. It asks the leaders, whose disks may have room.
2. A write that only moves a value passes a full disk.
3. While a voter's disk is short, a plain write that replaces a large value leaves no change, and its account's cutoff says so. That happens only in a group that has never had a transaction, and not while a backup runs.

The headroom counts a write's history. A commit cannot be refused, so what intents will move to history is bounded as they are prepared, at 16 MiB for a group.

## What history costs now

These are from the store's example `postings`, with and without `--no-history`: 100 s at 8,000 a second in 20,000 groups, with random keys of 30 bytes, side by side on a crowded machine.

| | Without | With | More |
|---|---|---|---|
| CPU of one replica's ledger and store, µs a posting | 25.1 | 27.8 | 7% of a write's 120 µs, over three replicas |
| Bytes written for a posting, with 8 GiB of memory | 251 | 373 | 49% |
| The same with 1 GiB | 447 and 597 | 728 | 22 to 63%, by whether the run included a large merge |
| The files at the end, in MiB, with 8 GiB and with 1 | 266, 284 | 356, 397 | 34%, 40% |

So the CPU is well within its 15%, and **the bytes are at their limit of half.** Pages now leave out the balance's name and most of each time, but the earlier layout wrote 364 and 723 in the same runs, so that gained nothing on the disk.
History stays on for every write, since the API promises that by default, and a cut of a group with plain writes rests on it.

One run each of `bench storm --scale 0.25`, at a load average above 100, gave these for the stressed node. The build without history is also two hours older. **So they cannot show that the storm holds,** and `storm-full` has not been run.

| | Calm | Hot | Wave | Cleanup |
|---|---|---|---|---|
| Quiet p99 without history, ms | 7.2 | 9.2 | 14.3 | 10.0 |
| With | 6.5 | 7.6 | 13.8 | 22.0 |
| CPU of a write over all nodes without, µs | 334 | 111 | 134 | 111 |
| With | 370 | 131 | 127 | 110 |

## A level disk

Three nodes took `bench payments --scale 0.15` for 190 s, while `history expire` ran every 10 s for all that was over 20 s old. One node's tables grew by 10 MB in each 10 s at first.
From the 60th second on they stayed between 37 and 65 MB. Half an hour has not been run. The benchmark's own audit fails in such a run, since it adds each statement up from zero.

## What is left

- The feed and cuts are refused by the *group's* last expired change. So after a day, a payment in a group that also has plain writes can be had from statements and backups, but not from the feed.
- A page goes whole, so a change may outstay until the last of its page is due.
- A round reads the head of every group that the node holds. Under pressure that is every 30 s.
