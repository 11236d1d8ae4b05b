# Libraries for everything but the batch system

**Status:** in use.

Raft, the log's files, the state store, gRPC and TLS come from established libraries, none of them forked. Our own code is what holds 240,000
groups on a node: scheduling, liveness, placement, admission, and recovery after a restart.

## The problem

A ledger should not be the first user of its consensus or storage code. But most libraries expect a few groups that are always awake, and a node has
240,000 that are nearly always idle.

## The three that matter most

The figures come from trials before the first commit. Those were short, single runs of throwaway programs on a shared 32-core machine, and the programs
were not kept. They show a direction and no more.

| Need | Chosen | Alternatives |
|---|---|---|
| Raft | **raft-rs 0.7.** It does no I/O and can be driven without ticks. An idle replica took 1.9 kB, and could be [parked](10-parking.md) and rebuilt in microseconds. | openraft 0.10 took 64 kB a replica, and its writes failed after it had idled without heartbeats. |
| The log | **raft-engine 0.4.** An append's p99 was 1.3 ms at 20,000 a second. Its file system can be replaced, which is how we inject faults. | A log inside RocksDB gave 11 to 13 ms beside a hot stream. |
| The state | **RocksDB.** Tuned, an apply's p99 was 0.3 to 0.8 ms beside a hot stream. | fjall 3.1 gave 43 to 242 ms, and redb 5 fell behind. We later built [a store of our own](08-second-store.md), which did not clearly win. |

None of the three is used as its authors would expect, so their versions are pinned exactly.

- **raft-rs** is never ticked, and is confined to one module, `consensus/` in the replica's crate. Peers speak our own encoding, because some well-formed messages
  make the library panic. `batch_append` stays off, since in a trial it committed an entry that only one replica held.
- **raft-engine,** until [a direct log](71-direct-log.md) replaced it, held [one stream for all groups](09-log-stream.md), and not a region for each. It takes any unreadable tail for a torn write, so we add the checks that tell damage apart.
- **RocksDB** keeps its files, filters and cache, but [not its memtable or its choice of compactions](07-state-store.md).
  Its reader of files is [wrapped](bugs/148-bad-footer.md#fix), through headers that are not part of its public interface. So a new version must be read before it is taken.

## The others

These were chosen as the usual library for the job, and no alternative was measured.

| Need | Library |
|---|---|
| gRPC and HTTP | tonic, prost, [h2](61-small-frames.md), hyper and axum, on tokio. A unary call cost the server 28 µs in a trial, and a request on a busy stream 0.85 µs, which is why the API has `Pipeline`. |
| TLS and certificates | rustls and rcgen |
| Backups to a directory or to S3 | object_store |
| Metrics and logs | prometheus and tracing |
| Records and peer messages | serde and postcard, with crc32fast and xxhash |
| Dates and lengths of time | jiff. It replaced humantime, which is unmaintained. |
| Memory | jemalloc, whose settings [were measured](investigations/hidden-stalls.md#huge-pages-that-come-and-go) |
| Checking | loom, proptest and porcupine-rs |

Peers do not speak gRPC. They have [links of our own](27-peer-links.md), on which a quiet message overtakes a large one.

## The price

RocksDB needs a C++ compiler and libclang, and its first build took 38 minutes of CPU. raft-rs and raft-engine hold us to protobuf 2, which has a known
stack overflow. It parses only the node's own log, and [deny.toml](../deny.toml) records that exception.

## Wrong guesses

- That raft-engine's regions would suit idle replicas. Reopening 240,000 of them took 1.5 GiB.
- That RocksDB's own compaction would do. On full groups it [filled the disk](41-benchmark-workload.md).
- That a change of membership takes effect when it is appended, as in the Raft paper. In raft-rs it does so when it is applied, and [a lost write](checks/recovery-model.md) lay in that difference.
