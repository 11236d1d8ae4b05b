# 282. Where a payment's time and CPU go

## One lane took them all

`payments-peak` served 60,000 to 69,000 a second with two fifths of the machine idle, and a payment took 29 ms though no queue showed more than 5. The reads were blamed first, and [cost only a seventh](280-pause-for-reads.md).

A message takes the lane of its group. An announcement has no group, and named group 0. So every neighbour's answer came back on one lane, that lane proposed every payment, and the followers' lanes of the same number took the entries.
Announcements now take the lane that read the request, or from the manager any open one. In a profile of the peak afterwards, the busiest sixteen lanes each had 2.1 to 3.3% of the samples.

## The CPU

These are shares of all the nodes' samples, in runs at 0.3 and 0.4 of the scale on 16 cores of a crowded machine, without link-time optimisation.
The first column is from before [281](281-warm-merchants.md). The other runs' threads waited less for cores, and so made more and shorter rounds, which cost the kernel more.

| Threads | Market, before | Market, after | `payments-peak` |
|---|---|---|---|
| Lanes | 52% | 62% | 51% |
| Apply pool | 15% | 7% | 6% |
| Flusher | 11% | 9% | 11% |
| Manager | 11% | 11% | 8% |
| Log | 3% | 6% | 4% |
| Feed | 2% | 1% | |

| Code | Market, before | Market, after | `payments-peak` |
|---|---|---|---|
| Kernel | 20% | 34% | 26% |
| The store, with RocksDB | 21% | 14% | 20% |
| Replicas and the scheduler | 15% | 10% | 11% |
| Allocating and copying | 14% | 10% | 14% |
| The ledger, and protobuf | 11% | 9% | 9% |
| The manager's and the holder's rules | 2% | 2% | 2% |

So a payment is paid for by the entry, and not by its rules. **Two planned changes were declined for that.** One was to send the payer's leg in the plain write's format, which saves decoding the transaction and running that leg twice.
The other was to keep credits packed from the wire to the history pages. Together they address part of the last two rows, which come to a ninth, and each would write a rule of the ledger a second time.
The feed is no burden either, and its lag was 0.6 s at p99, and 0.8 s in the sale.

A quarter of the apply pool's time went to scans of the write buffer. Each looked at up to 2,048 unsorted keys of its group, with a miss of the cache for each, and a busy account scans its backlog with every entry.
The index now keeps those keys' first eight bytes side by side. That function fell from 1.1% of all samples to 0.7%, though in different scenarios.

## The time

These are medians at full scale on 32 cores, where a quiet write took 4.3 to 4.6 ms. The totals were measured, and the parts are worked out from them.

| | Waits for | Median, ms |
|---|---|---|
| A payment under standing prepares | Its neighbour's answer, and one commit | 6.0 |
| A payment to a warm merchant, with a fee | The managers' link, the merchant's commit, the neighbour's answer, and the payer's commit | 13.2 |
| A strict read of the fee account | Three rounds of reading, the slowest payment under way, and a deposit | 21 |
| A statement of it | Two rounds of reading, the payments under way, and one or two deposits | 22 |
