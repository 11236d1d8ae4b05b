# 333. The feed's memory

**Status:** in use, in `feed/editions.rs` and `node/memory.rs`. The figures are calculated.

## The problem

Two parts of the feed grew with the whole cluster, outside `--memory`. Each polled node kept 8 bytes for every group, which is 640 MB at 1,000 nodes. And a stream was charged at most the size of its pool,
though one of the whole feed takes 0.6 GB at 60 nodes and 10 GB at 1,000.

## What changed

The editions are now a sparse array of the groups that the node has had, of about 2 MB. One bit for each of the cluster's groups remains, which is 10 MB at 1,000 nodes.

| Option for streams | Verdict |
|---|---|
| Intern each group's leader and followers | Not built. It might halve a stream, which still would not fit, and an aged map has little to share. |
| Refuse what exceeds the old pool | Rejected. It would refuse a consumer of the whole feed from about 15 nodes on. |
| Set aside enough for one stream of the whole feed, and refuse a larger one | Built, and removed at the second reading. A consumer that worked with 0.3.1, such as one of 4.8 million groups on a node of 4 GiB, would have been refused for ever. |
| Set that aside, and let a larger stream run alone | Chosen |

That share is at most an eighth of the spare memory, and is sized for at most 4.8 million groups. With 8 GiB it is about 450 MiB at that size, and nothing up to about a million groups.
It comes out of the other shares, chiefly the store's, whether or not anybody follows the feed. A cluster whose stream takes under 32 MiB sets nothing aside.

## What is still outside

The excess of a stream that is larger than the pool. A small node also allows 32 MiB for streams even if its share is less. `history expire` follows the whole feed for a moment, and is not charged.
