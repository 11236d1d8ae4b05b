# 232. Sums and listings by a survey

## The problem

A trial balance added dollars to yen, and so printed 0 for books that were out in both. It was also slow. In the benchmark's `market` it had not ended after 45 s,
and quiet p99 meanwhile was 111 ms. Listing 20,001 accounts on 240,000 groups took 54 s.

A trial balance was an export with a filter. For each group that had ever been written it froze the copy, read every key, and if the group had changed since the cut, all its history too.
A listing read each group through its leader, empty or not. Neither cost had anything to do with the number of accounts.

## The decision

The nodes *survey* 2,048 groups in one call, and answer only for those that hold something. It is an optimistic read, which the sums in each head validate.
[The internals](../docs/internals/history.md#surveys) describe it. What it cannot vouch for goes the old way, so it has no waits, retries or repairs of its own.

## The options

Only the chosen ones were built. The others were turned down by reasoning.

| Question | Chosen | Turned down, and why |
|---|---|---|
| What keeps the copy still? | Nothing. If what was read adds up to the head's sum, no write has disturbed it. | A frozen copy takes a snapshot of RocksDB, a copy of the write buffer and several handovers between threads, for a group that may have one balance. |
| What is read? | Only the numbers, if a flag in the head says that no balance is among the entries. | Without the flag, a balance that is no number could be missed. Reading the entries costs 2 MiB for a full group. |
| What proves a group that has changed since the cut? | A second copy. | History has one sum, so proving the later pages means reading all of them. The longer that takes, the more groups change. |
| Should each head keep running totals? | No. | They would add work to every write, serve no prefix, and still need undoing to the cut. |
| How does a call outlast a client's timeout? | By pages, whose token carries the sums so far. | A stream would need new code for retries in the two small clients. The command asks the holders itself, since one huge group can take longer than any page. |
| Where do accounts without rules count? | As one more currency, for `--check` too. | Leaving them out would pass a ledger in which `add` had made money. |

## What it gained

On four nodes with 240,000 groups and 20,001 accounts, `quillmark accounts` took 1.8 to 1.9 s, and `trial-balance` 0.7 to 0.8 s. Each cost the nodes 4.2 s of CPU.
Through Python the listing took 2.4 to 2.7 s, and the sum 0.7 s. Those are three runs and two on a crowded machine.

In `market` at a quarter of its size, the trial balance's window ended after 5.7 s, of which 5 are its least length. Other work had the cores, so that run says nothing of latency: quiet p99 was 186 ms before the trial balance, and 137 ms beside it.
With all 400,000 groups and an eighth of the load, on a machine with six runnable threads for each core, it took 33 and 34 s. In one of those runs the five nodes' bulk threads ran for 15 s in all,
and waited 242 s for a core. With half of the quiet load and a quarter of the payments on that machine, the cluster was overloaded before the trial balance began, and that had not ended after 45 s.
So its time and its harm on cores of its own have yet to be measured. The changes were made together, so what each gains by itself is not known.

## What went wrong

- A node made its own report of closings on the thread that asked, which for a cut has bulk priority. That report takes replicas' locks, so it now runs on the feed's threads, as its peers' do.
- A page of a listing first began with eight groups, and could end there if a partition had used its time up. A late page now takes 512, as it always did.
- The flag could not be one more name in the group's Bloom filter of numbers, since a false positive would then have hidden a balance.

## What is left

- A group that has data from before version 0.4 never gets the flag, so its entries are read. The scrubber could set it.
- A listing goes in the order of hashes, and neighbouring groups have one leader. So it keeps only one or two nodes at work, and takes twice as long as a sum.
- If `history expire` has removed an account's opening, a sum of an earlier time counts it under the currency that it got later.
