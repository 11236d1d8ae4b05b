# More clients than a node has room for

**Status:** in use. The limit on connections follows memory and open files. The excess is refused as busy, and places are kept for operators and nodes.

## The problem

Of the writes of 5,000 Python clients, each of which wrote every 4 s, none was served, and `status` could not connect. A node of 8 GiB with 20,000 open files took 2,344 connections, and closed any other without a word.
A client takes that for a dead node. It dialed ten times a second, fetched the map and relayed through other nodes, until its own process had no time for the links that worked.

## Three limits stood in the way

| Limit | Before | Now |
|---|---|---|
| Memory for connections, at 64 KiB each | 4,096 at most | A sixteenth of the memory |
| Open files | An eighth | What the other shares leave: 5,800 of 20,000 |
| Memory for calls | Idle pipelines would have filled it at 5,900, and then every call is refused | A connection's first pipeline comes with its place |

A plain connection with its pipeline took about 55 KiB. One with TLS was not measured.

## Who gets a place

| Option | Verdict |
|---|---|
| A port for operators | Not built. It is a third address in every file, and commands also need the map and the ledger. |
| Judge by the certificate | Built, but a plain port has none. |
| Close the connection that has been idle longest | Not built. With more clients than places, every write would pay for a handshake, and a closed stream leaves writes in doubt. |
| **Judge by the calls, and let a connection without a place wait in the lobby** | Built (`gateway/connection/places.rs`). |

## Runs

Six processes ran the clients, on a machine that was busy with other work. Each row is one run. `status` answered in all but the first.

| Clients | Places | Client | Served | The rest |
|---|---|---|---|---|
| 5,000 | 2,344 | Before | 0% | |
| 5,000 | 5,360 | Backs off twofold | 100% of 24,927 | |
| 3,000 | 890 | The same | 0% | Mostly not run |
| 3,000 | 890 | The same, with over a core for each process | 36% | 61% busy, 3% unknown |
| 3,000 | 890 | Backs off fourfold, and rests between attempts; half a core for each process | 0% | Mostly not run |
| 3,000 | 890 | Rests after a slow fetch of the map | 4% | 44% busy |
| 1,200 | 250 | The same | 26% | 73% busy |
| 1,200 | 250 | **Also goes through a node that has room** | 49% | All busy |
| 600 | 250 | The same | 81% | All busy |
| 5,000, twice | 5,360 | The last two, with a load of over 100 on 32 cores | 0% | Not run |

So 5,000 Python clients were served in one run of three. By the CPU that the smaller runs took, each of their processes needs most of a core to connect them in time, and the last two runs probably had a third. That is not proved.
5,000 Rust clients are served in a test.

**A wrong guess.** A refusal as busy at first stopped the clients from relaying, which had served 61% of 1,200, and all of 600, on 332 connections. The refusal now invites it. Fewer were still served on so small a node, since 67 of its 354 connections were kept back. That is now an eighth at most, which was not run.

**Refusing was not enough.** gRPC's Python library replaces a call's status with an internal error if a write meets the end of the stream. So 124 of 173 writes that were refused unread ended as unknown.
The client now waits for the stream's headers, as the Rust one does, and all 173 were busy. That costs a new link one round trip.

**What is left.** Once a process's event loop lags by a second, its 500 clients take every node for silent, and their new connections keep it lagging. A slow fetch of the map is now followed by a rest four times as long.
Links that fail are still dialed again after 100 ms, since a longer pause would slow the end of every partition. The cause proved to be another: [bug 498](bugs/498-lagging-python-loop.md).

## With enough cores

On a quiet machine, all 24,989 writes of 5,000 Python clients were served, with nothing changed. Each of their six processes took 0.44 to 0.48 of a core once connected, and each node 0.6. So the two runs that served none most likely lacked cores.

A node of 256 MiB was itself to blame. The places that it keeps came out of its applications' share, and now come on top of it. These are single runs, of which the last column's were on a crowded machine.

| Clients | Before places were kept, with 332 | With 280 | Now, with 353 |
|---|---|---|---|
| 600 | 100% | 89.7% | 100% |
| 1,200 | 61% | 54.6% | 63.2%, and the rest busy |
