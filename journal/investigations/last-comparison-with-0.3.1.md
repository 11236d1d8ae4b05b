# The last comparison of 0.4 with 0.3.1

The nodes are 67720940 (0.4) and 9c258c6e (0.3.1), each a plain `cargo build --release`. They ran by turns on one otherwise idle virtual machine with 32 EPYC cores and one disk, under the load of 0.4.
Every answer was right. [The release was measured again](storm-of-the-release.md) later, and [storm-0.4-earlier.csv](../data/storm-0.4-earlier.csv) has the thirteen storms in the order in which they ran.

**The storm kept its promise in seven runs of ten, against two of three.** Of the eight runs that the host did not disturb, six kept it. So 0.4 is not shown to keep it more often than 0.3.1.

## Where the time goes

The job is the storm on five nodes of 240,000 replicas, which is a twelfth of the full size. [Separate machines](separate-machines-0.4.md) have the full one.
The limit is `quillmark limit`: a write's packets and syncs alone, with the same 1 ms added to each sync. Its median was 2.0 to 2.3 ms, and its p99 2.6 to 3.0.
Latencies are the stressed node's, over all ten runs of 0.4. The rest is from its sixth run, which is a middling one.

| | Calm | Hot | Wave | Cleanup |
|---|---|---|---|---|
| Median, ms | 2.6 to 2.8 | 2.9 to 3.4 | 3.2 to 3.6, and once 7.6 | 2.9 to 3.3 |
| p99 in the median run, and in the worst, ms | 4.2, 4.7 | 5.6, 6.3 | 6.0, 35 | 8.2, 295 |
| Cores idle, % | 75 | 57 | 51 | 63 |
| Disk has a request in flight, % | 93 | 98 | 99 | 95 |
| Disk writes, MB/s | 201 | 494 | 482 | 344 |
| Cores that nodes ran on | 7.1 | 11.7 | 13.5 | 9.9 |
| Of those, lanes | 3.6 | 3.8 | 4.0 | 3.7 |
| Logs | 2.0 | 2.2 | 2.1 | 1.9 |
| Apply pools | 0.1 | 1.8 | 2.0 | 1.2 |
| Flushes and merges | 1.2 | 2.1 | 1.5 | 1.9 |
| Snapshots | 0.0 | 0.1 | 1.1 | 0.0 |
| Log threads waiting for a core | 1.0 | 0.9 | 0.9 | 0.9 |
| Quiet writes over 10 ms, on all nodes, that the disk held | 0 | 0 | 99 | 2,667 |
| Those that anything else held | 0 | 1 | 9 | 13 |

**The slow writes waited for the disk.** In the first nine runs the recorders blamed it for 99% of them, and in the two cleanups that missed for 6,555 of 6,585 and all 39,579.
In those the disk took only 226 and 284 MB/s, as in [its slow spells](../266-slow-spells.md). The tenth run's wave met a host that stole 21%.

## Other runs of the release

| Scenario | Limit's p99, ms; stolen, % | CPU for a request, µs | Cores idle, % | Lanes, cores |
|---|---|---|---|---|
| `payments --duration 10s` | 2.6; 0.1 | 310 | 42 | 10.0 |
| `payments-peak --duration 8s` | 2.7; 8.5 | 209 | 24 | 13.6 |
| `peak --duration 8s` | 2.7; 0.3 | 115 | 20 | 12.2 |
| `hot-account-250 --duration 10s` | 2.8; 0.2 | 60 | 49 | 4.1 |

There was no time for `market`, or for these on 0.3.1.

## Loads that 0.4 had not run

These are single runs of 2a2893a1 without the compiler's profile, on another such machine. Version 0.3.1 had thin link-time optimisation. The limit's p99 was 2.6 to 3.1 ms, and the host stole at most 0.7%.
The page on performance has the figures that are not here.

| Scenario | 0.4 | 0.3.1 |
|---|---|---|
| The storm with TLS: p99 in each window, ms | 5.4, 6.8, 7.4, 9.5 | 5.6, 6.8, 7.6, 8.1 |
| Its calm write, µs of CPU | 291 | 307 |
| `execute`, µs | 258 | 264 |
| `quiet-reads`, alone and beside writes, µs | 179, 186 | 247, 172 |
| Its reads' p99 beside writes, ms | 2.7 | 2.2 |
| 1,000 clients, µs | 384 | 344 |
| One hot account, writes a second and µs | 165,800, 78 | 165,500, 78 |
| `payments-kill`: late or refused | 0 | 79 |
| Its payments' p99 before, in the first 3 s, and afterwards, ms | 8.6, 410, 9.1 | 41, 160, 104 |
| `repair`: quiet p99 just after the filling, ms | 35 | 30 |

- **`storm-plain`,** on 38db32a7, had a quiet p99 of 7.5, 7.2 and 8.6 ms over all nodes.
- **`flood-writes`** served every quiet write, at a p99 of 172 to 266 ms in the floods and 6.8 ms from a second after them. It left 279 outcomes unknown. The script did not print how much of the flood was served.
- **Five replicas** on five nodes cannot run the wave, so that run ended with an error there.
- **The first version, 4912a61,** ran its own easier storm once. It served 27,200, 25,300, 18,600 and 23,800 of the 33,333 quiet writes a second in the four windows, so every p99 was infinite. Its hot groups got at most 382 writes a second together, and a write took 894 µs.
  This build served every one, and over 100,000 hot writes a second, at 106 to 266 µs.

## What still limits each missed target

| Target | Result | What stands in the way |
|---|---|---|
| The storm under 10 ms in ten runs, at twice the limit, and in every second | Seven runs, 3.2 times, and one run | The one disk stalls all five logs together, so no majority can hide it. A disk for each node on a quiet host has not been tried. |
| 20,000 writes a second for the slowest hot group | In all ten hot windows, eight waves and one cleanup | Hot groups give way to the same disk. |
| Under 8 ms on 16 cores | 8.6 ms, without the profile | Most slow writes met a long round of a lane. |
| A calm write at 135 µs | 209 to 233 | Lanes take half and logs 28%, at a load too light to share their rounds and syncs. |
| 270,000 writes a second, at 70 µs | 188,500, at 115 | The cores are 80% busy, with the load on the same machine. Three in five slow writes waited for one. |
| One account at 300,000 | 196,700 | Not traced. Half of the cores are idle, and the disk takes 706 MB/s. |
| 210,000 payments a second | 103,900 | The cores are 76% taken, and 7.6 lanes on average wait for one. |
| Reads of the fee account in 25 ms | 42 and 31 ms | Not traced |
| Small clients, plain calls and reads gain | They do not, without the profile. | Their lanes save little or nothing, and the logs take half as much again as in 0.3.1. |
| Repair at 280 MB/s for each receiver | It takes twice that long. | Quiet p99 passes its target, mostly because of the disk, and repair gives way. |
| Full groups | [The large wave fails](wave-on-full-groups.md). | The disk, and long rounds of the lanes |
