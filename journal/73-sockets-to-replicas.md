# Between the sockets and the replicas

**Status:** in use. It takes a third off the CPU of a message and of a request. A calm write gains only a few µs, because its cost there is in packets.

## The problem

A calm write took 346 µs of CPU. By a profile, the pollers spent 35 of them in the kernel, and 17 in the gateway, HTTP/2, protobuf, Tokio and the links.
At 300,000 writes a second, each of three pollers must also send and receive up to 600,000 messages.

Every figure here is from a machine with a load of 10 to 50 on 32 cores, without link-time optimisation. So only CPU was compared, and mostly in small benchmarks.

## Links

`transport/examples/rounds.rs` sends and receives a write's six messages on one warm thread. These are µs a write, in two runs each by turns.

| Writes in a round | Before | After | With TLS, before | After |
|---|---|---|---|---|
| 1 | 17.6, 14.3 | 13.2, 13.6 | 18.9, 17.9 | 17.4, 16.9 |
| 4 | 4.7, 4.5 | 4.0, 3.9 | 6.1, 6.8 | 5.1, 5.1 |
| 64 | 1.38, 1.39 | 0.90, 0.94 | 1.84, 2.19 | 1.40, 1.57 |

Two changes were made together. The first acts on each message and the second on each frame, so the last row shows the first, and the first row the second.

- **Fixed records, written into the link's own buffer.** A message was postcard in a vector for each call. Entries of 4 KiB or more are no longer copied for each follower before their frames are cut.
- **A flush writes the frame.** It used to wake the link's task, which set two timers. The task now lends its writer for 20 ms at a time, and keeps all that is unusual. Heartbeats still wake it.

**The roofline** is two packets a round, at about 6 µs each. That is over nine tenths of the first row, so only a longer beat lowers it.

| Tried or considered | Result |
|---|---|
| A buffer beneath TLS, which reads 4 KiB at a time | 1.50, 1.41, 1.42 against 1.51, 1.41, 1.44. No gain. |
| Reno for BBR, whose window was only 17 packets | 14.7, 12.4, 13.5 against 13.2, 12.6, 13.4 in the first row. No gain in CPU. Its tail was not timed. |
| Entries that share their frame's memory | Not built. An entry that is kept for a laggard would hold up to 140 KiB, and be counted as 300 bytes. All of decoding is 0.23 µs of a calm write, without the copy itself. |

## The gateway and the client

`gateway/benches/postings.rs` has the Rust client post to a node that answers at once. These are µs a posting, in the one pair of runs that followed each other.

| Postings at once | Gateway, before | After | Client, before | After |
|---|---|---|---|---|
| 1 | 41 | 40 | 40 | 40 |
| 8 | 7.1 | 6.1 | 7.0 | 6.3 |
| 256 | 1.84 | 1.30 | 1.81 | 1.52 |

On a quieter machine the first row was 22. **So a batch costs as much as ten to twenty requests,** most of it in the kernel.

These changes were not timed apart. A ticket holds one counted reference and takes no lock to learn whether its call has ended. Replies are delivered from a buffer that the thread keeps, and encoded with
the lengths that their queue already knows. Admission looks at the time once a batch, and fetches its groups' heat together. A small batch takes nothing from the pool of memory, whose lock all connections share.
The client touches its table of leaders only once it has had a redirect. The generator's senders count apart, where each request took three locks that they all shared.

| Tried or considered | Result |
|---|---|
| [A beat of 300 µs for busy gateway threads](73-gateway-beat.patch) | At 37,000 postings a second on one thread: 8.0, 10.6, 9.7 µs against 10.5, 13.5, 12.7. The median rose from 0.38 to 0.71 ms, and the client gained nothing. It would save about one core in 32 at the peak. **Not taken,** since no run of a whole cluster showed a gain. Try it again once the cores are what caps a node. |
| Requests that stay encoded until they are proposed | Not built. Entries are no longer protobuf, and the leader's queue and transactions read a decoded `Request`. Splitting, decoding and checking are about 6,000 instructions, on the leader alone. |
| A client that gathers quiet requests | Not built. Tokio's timers are whole milliseconds, which a closed loop would wait out. |
| A generator whose hot senders wake once a millisecond | Built, and taken back. From a client that ignores credits it means fewer packets, which is an easier load. |
| `Execute` on the poller | Not built. A call took 130 µs of a gateway thread, and its roll call would wait for a further beat. |
| Gateway threads with the poller's short time slice | `Execute`'s median was 1.0 and 2.1 ms beyond `Pipeline`'s, against 1.8 and 0.6, at a load of 55. That decides nothing. |

## Wrong guesses

- That encoding and allocating were the links' cost. They are at the peak. In the calm a frame holds about seven messages.
- That something in the gateway would stand out. With two postings to a batch it runs 26,000 instructions for each, and the largest function, `memcpy`, has 5%.
- That bare acknowledgements were many. A calm node sends 9,000 packets a second, and 1,200 of them carry no data. With its clients' that is 2.1 packets a write.
