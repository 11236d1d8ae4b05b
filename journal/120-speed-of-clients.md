# How fast each client is

**Status:** one collapse is fixed. The cost of a call in TypeScript is not.

`benches/clients.rs` in the command's crate times the same calls through each client by turns. These are medians of five rounds, on three local nodes with their data in memory.
The machine was crowded (a load of 80 to 100 on 32 cores), so compare only within a row. All but Rust include a pipe to the driver. [The raw runs](data/clients.txt) have the ranges. No call failed.

| | Rust | Python | TypeScript | Go |
|---|---|---|---|---|
| One get, ms | 0.35 | 0.77 | 1.91 | 1.08 |
| One transfer, ms | 1.26 | 2.28 | 3.68 | 2.12 |
| A put of 64 KiB, ms | 1.24 | 2.55 | 4.63 | 3.57 |
| A scan of 20,000 keys, ms | 68 | 89 | 174 | 128 |
| A statement of 20,000 changes, ms | 69 | 217 | 187 | 157 |
| Gets a second, 64 at once | 21,000 | 6,900 | 3,600 | 5,500 |
| Gets a second, 10,000 at once | 77,000 | 5,500 | 3,800 | 9,400 |
| Transfers a second, 64 at once | 4,900 | 2,200 | 1,800 | 2,200 |

The worst gap is TypeScript's with many calls at once. Its profile showed streams being cancelled, though no node had failed.
A program that began 10,000 calls in one turn of the event loop read no reply for over a second. The client took its nodes for stopped, and sent further copies.

| Option | 10,000 gets begun at once, three runs by turns | User time a call |
|---|---|---|
| Send each at once | 1,849, 1,765 and 2,228 a second | 447 to 603 µs |
| **Begin 64 in each turn of the loop** | 4,541, 4,119 and 4,639 | 150 to 205 µs |
| Bound the calls that are open | Not built: calls to one group with no leader would take every place. | |

With 64 callers it changes nothing. Nor does it change the first table, since the driver's pipe already spreads a burst.

What remains is an HTTP/2 stream for each call. In that profile gRPC took 25% of the time, Node's internals 24% and the collector 17%. This client and protobuf took 4% each, so a faster encoder would gain little.
Batching over `Pipeline` would remove the streams. That needs the map, hints and windows, which are most of the Python client, and was not built.
