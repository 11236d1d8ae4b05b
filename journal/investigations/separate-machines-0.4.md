# Separate machines, on the final write path of 0.4

**The questions,** written before any run. One machine of 32 cores cannot answer them, because its nodes share their cores and one disk, and it cannot lose unsynced writes.
Every answer is checked, and [the usual rule](../checks/disturbed-runs.md) says which runs the hosts disturbed.

| Question | Target | The least that can tell |
|---|---|---|
| 1. Does the storm hold on full groups with imported balances, and six times more data than memory, when each node has its own cores and disk? | 99.99% served. The worst window is within 2 ms of the limit, and under 10 ms wherever the limit is under 8. | Six nodes of 8 cores, [as before](six-machines.md), and one load machine |
| 2. Do the store, which now reuses its table files, and the log lose nothing in power cuts under payments? | Forty cuts, some of every node, with no promise broken in the verifier's record | Five nodes of 4 cores, and one machine for the verifier |
| 3. Do twelve nodes carry 400,000 writes a second with one down? Do they carry 100,000 payments a second? | All served | Twelve nodes of 8 cores, [as before](twelve-machines.md), and the load machines |
| 4. Does the whole cluster work, with the storm on one node, and where does its time go? | 400,000 writes a second on 60 nodes of 240,000 replicas, with p99 under 10 ms | Sixty nodes of 8 cores, since [4 cores left no slack](sixty-machines-0.4.md), and the load machines |
| 5. Do 1,000 nodes lose and regain a zone with no deadline of 2 s missed? | None missed | Eight nodes to a machine of 3 cores, [as before](thousand-nodes.md), and one load machine |

The first run of question 1 collapsed with filters missing from memory. That raised a sixth question: does the same storm hold with twice the memory?
The second attempt was spoilt by a fault of the script. So it is asked again, beside a seventh: do the changes to admission and to the pace of moves cure the collapse?

The first run of question 5 stopped the cluster, and its answers could not be read back. An eighth question follows: is one zone lost and regained in time if the metadata group's five members have machines of their own?
