# Parking in place, and records that are reused

**Status:** in use. It changes how [parking](10-parking.md) is done, but not what survives it.

## The problem

A calm posting made 41 allocations in the core, and spent 8,600 instructions in `memcpy`. Each of its three replicas was moved into a new box as it woke, and out again as it parked.
A draft and its findings, about 250 bytes each, were moved a dozen times on their way from the ledger to the store.

## The design

**A member stays where it is.** What it needs only while it is awake is in one record, which it borrows from a pool of its worker (`member/work.rs`). That holds its queues,
and the empty vectors for its log, its messages and its laggards. The types for a parked member and for dormant Raft state are gone, with their copies of four queries.

**Drafts, their findings and the agreement on them come from free lists** of the thread (`ledger/lease.rs`). They are filled in where they lie, and only a pointer moves.
A record goes to the list of whichever thread drops it. Each list holds 256 at most, and no record that has grown beyond a few KiB.

| | Instructions | Allocations | Bytes allocated | A parked replica, bytes |
|---|---|---|---|---|
| Before | 106,456 | About 41 | About 13,000 | 784 |
| Parking in place | 97,650 | | | |
| Drafts in reused records | 92,164 | 13 | 2,767 | |
| With [the later changes](190-due-concerns.md) | 82,831 | 10 | | 1,032 |

**It costs 248 bytes for each replica,** or 60 MB on a full node. An awake one no longer needs a second copy of all that.

## What still allocates

The request's box, the entry and its reference count, the reply's results and its one value, each replica's new summary, and each follower's list of the messages that wait for its sync.
All but the summaries are handed to another thread or layer, which frees them. A summary has an exact size, since 240,000 of them stay in memory.

## Options that were not taken

| Option | Why not |
|---|---|
| A pool of whole awake members, with the parked state copied in and out | Without `unsafe` that takes three copies each way, and keeps both types. |
| Everything in place, with no pool | About 300 more bytes for each replica, and its vectors would still allocate at each waking. |
