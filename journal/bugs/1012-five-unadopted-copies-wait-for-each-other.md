# 1012. Five copies without checksums can wait for each other, in the simulator

**Status:** open. It stops one group, and loses nothing. No real cluster should be able to reach it, but that rests on reading.

**Found by:** seed 103008150, which fails with "the cluster did not settle without clients". It fails alike at 99744f9a and at e3c0a442.

## Cause

The seed has five replicas, and data that version 0.2 stored. In the end all five copies are sound, and none is adopted. Two have the whole log, and three need a snapshot.
A copy without checksums is sent only once a second copy has confirmed it, and the trace shows the leader waiting for that confirmation for good.
Its last entries are not committed, since two of five are no majority. The confirmation probably waits for them, which was not traced further. With three replicas, any two copies that can be compared are a majority.

## Why it is not fixed

Five replicas are chosen when a cluster is founded, which only 0.4 can do. So such a cluster has no data of 0.2. The simulator draws the two independently, and was left so, since that finds more than it costs.

## Test

None is pinned. `simulate --replay 103008150` shows it at those commits.
