# Two costs that the profile hid

## Page tables

The profile was flat: every function that first touched a replica was a little slow. A turn reads a few cold lines among 240,000
replicas, and on a virtual machine each is also a walk through two sets of page tables. Transparent huge pages in jemalloc, with
few arenas to keep them full (ff4e49f), gave this in `storm` on an otherwise idle machine:

| | CPU a write | Quiet p99, wave | Quiet p99, cleanup |
|---|---|---|---|
| Small pages | 505 µs | 26.4 ms | 16.6 ms |
| Huge pages | 467 µs | 18.2 ms | 15.6 ms |

## Freeing disk space

Every few seconds all syncs on the disk took 15 to 25 ms. The stalls
came when a compaction *ended*: unlinking its inputs frees their blocks, and a file system mounted with `discard` then tells the
disk so, in front of everything else. A bare loop of syncs beside a writer of 16 MiB files showed it:

| The writer's old files are | Sync p99.9 |
|---|---|
| kept | 1.5 ms |
| overwritten | 2.8 ms |
| unlinked | 14 to 24 ms |
| shrunk by 2 MiB at a time | 4.0 ms |
| **shrunk by 512 KiB at a time** | 1.8 ms |

RocksDB can pace its deletions, but not through its C interface. So the store holds each table open, which makes unlinking it free
nothing, and then shrinks it (46372fe). The log never frees a file that it can reuse.
