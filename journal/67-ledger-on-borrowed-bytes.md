# The ledger on borrowed bytes

**Status:** in use. It is fast enough for one hot account, and misses its aim for a calm posting.

## The problem

A calm posting took 187,000 instructions and 97 allocations in the core, and its three drafts were 45% of the instructions. Little of that was the operations.
Each draft decoded its entry with prost, encoded the operations again for their digest, decoded and encoded its summary with serde, kept its changes in two trees,
and built a reply that two replicas of three threw away, after encoding it twice. The aim was 6,000 to 8,000 instructions and one or two allocations for a draft and its store,
and under 3 µs a posting in large entries.

## The design

- **The leader encodes the operations anew,** in the very bytes that version 0.2 took its digests of. So a digest is a hash of bytes that lie in the entry, whatever encoder the client had.
- **Each key is hashed and looked up once in an entry.** That hash serves the table of edits, the drafts' filters and the sums. A key is weighed once, at the end, so a hot balance costs two weights an entry.
- **A request is undone** from a list of what it replaced. It has no map of its own.
- **Replies are made encoded.** The same bytes are hashed and stored, and only the leader decodes them.
- **Buffers belong to the thread.** A draft allocates its summary and one packed run of changes, which the store takes whole.
- **A draft that may not wait** gives up at its first miss. Its only effect by then is on the index of outcomes, and that is put back.

## What each part gained

Instructions for one draft, by `scripts/count-instructions`, without link-time optimisation. The first four rows were one rewrite, so they are shares of its profile and not separate runs.

| | Before | After |
|---|---|---|
| Checking the head, and decoding the summary | 5,240 | 1,610 |
| Checking and decoding the entry | 4,230 | 480 |
| Running it | 12,360 | 5,040 |
| Packing the changes, and encoding the summary | 3,230 | 1,720 |
| **The whole draft** | **28,020** | **10,240** |
| Building the entry, on the leader | 3,940 | 1,950 |

With the applier's own work and its store, that is **11,300 instructions and three allocations.** The third holds the applier's list of drafts. Hashing is 1,750, which is the floor while
the sums and digests stay as they are. The gaps among forgotten deadlines cost 1,250, since a quiet group opens one and drops one with each write. The rest is spread thinly.
Converting varints eight bytes at a time, with some smaller changes, gained 700 of the above.

`cargo run --profile quick -p quillmark-ledger --example drafts` times one account, in entries of 150 postings with eight unstored. The machine was crowded.

| | Without | With |
|---|---|---|
| Splitting a large index of outcomes into 128 tables: the longest draft, ms | 32, 37 | 1.1 to 4.0, in six runs |
| Looking up an entry's ids together first: ns a posting, by turns | 1,005, 848, 979, 865, 868 | 1,001, 821, 763, 736, 814 |

**Not gained:** a posting still makes two reads of the store on each replica, which its guard and its balance need. It stores no fewer bytes either: ledger time added nine to its outcome.

## Options that were not built

| Option | Why not |
|---|---|
| A head that stays decoded, within the applier | A quiet group's summary is 200 to 450 bytes, which every replica would have to set aside. It must be hashed for each draft anyway. Decoding and encoding now cost 1,500 instructions. |
| Small changes within the draft, to save an allocation | A draft is moved four times, and copying 500 more bytes each time should cost more than it saves. |
| The client's own bytes as the entry | The gateway would have to prove them canonical. It would save the leader one decoding and one encoding. |
| A digest that only the leader computes, and no second check of an entry's checksum | They would save 800 instructions on a follower. But no second copy would then check the digest, and a copy that is trusted alone would store a damaged entry. |
| A quicker layout for records of outcomes | After an upgrade, one copy may have applied an entry that another replays. They must store the same bytes. |

## How it was checked

Version 0.2's own ledger ran 20,000 random entries, with resends and jumps of the clock. This one gave the same replies, and ended with the same summary and records, byte for byte.
A log of 40 is kept as a sample, and its last writes are resent in the new format. Property tests compare the operations, the replies and the varints with prost.

A staged upgrade then failed in the simulator. I suspected the rewrite, but [the test was wrong](checks/changed-tests.md).
