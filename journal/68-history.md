# History, and how it settles

**Status:** in every node, for every write.

## The problem

A statement needs an account's changes in the order of ledger time, with running balances, and any key's value at any time. A value may be stored only once.
History may cost a plain posting 15% more CPU and half as many bytes again. And transactions are decided out of order, so a balance at the moment of a commit is not its running balance.

## Ledger time

Every entry has a field for it. A write gets its entry's time, or one more than the group's last if that is later, and the head keeps the greatest. So the order rests on no clock.

## What is stored

| Way to find a past value | Records for a posting | Verdict |
|---|---|---|
| Undo every later change | 1 | No bound on a hot account |
| A time of birth within each value | 1 | It changes every stored value, the sums and the backups |
| A record for each key of each change | 3 | About 47% more bytes, estimated |
| **The same, but each page brings `balance` forward** | 2, and little over 1 in a hot account | Chosen. A payment that has only a memo adds no record but its page. |

Only the last was built. A *page* holds one entry's changes to one account, with values of up to 24 bytes. A *preimage* holds what one change replaced in one key.
A key's value at a time is in its first later preimage, or else is the settled one. That also finds a change's long values, so each is stored once.

A write that would move over 1 KiB to history counts that against its allowance, and is proposed again with more. Otherwise one entry of deletes could draft 400 MB.

## Settling

While a group has intents, its changes wait in a backlog of sorted records, and each of their keys has its last settled value. At the end of an entry, those before the oldest vote are merged and paged.
An entry takes about 1,024 from the backlog, and sweeps do the rest. A quiet payer's change settles in the entry that decides it, and neither kind of record is stored.

I also considered working running balances out when they are read, with no settling. A read would then pass over all that overlapped an intent, and one that was stuck for an hour would make that costly for ever.

## What it costs

| | Without | With | More |
|---|---|---|---|
| Bytes that a quiet posting gives the store | 519 | 734 | 41% |
| The same in a hot account | 330 | 482 | 46% |
| Bytes that the state store writes for a posting | 233, 235, 235 | 355, 357, 357 | **52%** |
| CPU of one replica's ledger and store, flushes and merges included, µs | 22.1, 21.8, 21.3 | 24.3, 25.3, 23.8 | 7 to 11 µs over three replicas |
| CPU of a write over three whole nodes, µs | 156, 113 | 157, 129 | 1% and 14%, lost in the noise |
| A hot account's draft, ns a posting | 892, 663, 1,076 | 1,144, 1,153, 1,615 | About 0.4 µs |

The first two rows and the last are from the ledger's example `drafts`. The third and fourth are from the store's `postings run --history`: 100 s at 8,000 a second in 20,000 groups, with random keys of 30 bytes.
The nodes ran `bench calm` at 15,000 a second for 25 s. The machine was crowded, and no run was long enough for deep merges.

So the CPU is 6 to 9% of the 120 µs that a write should cost. **The bytes just miss on the disk,** where an entry's key cannot be compressed and is stored three times.
A hash of the key in each preimage would save about 24 bytes of the 122, but a preimage would then be only a hint.

[Expiry](98-expiry.md) has the present costs. [The feed](99-feed.md) does without an index by time.
