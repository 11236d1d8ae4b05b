# 233. Restoring to a point in time

## The problem

Whatever followed the last backup was lost with its cluster, though the feed's archive had it. A mistake could not be undone but by going back to a backup.
A company that moved in could not bring its history, since every write is dated as it is made.

## The decision

The command rebuilds the accounts that differ from the backup, in a temporary file, and then runs an ordinary restore of those and of the rest.
So it has checked everything before it writes, it resumes, and it reads the cluster back in the end. The nodes have no new code for it.

## The options

Only the chosen ones were built. The others were turned down by reasoning.

| Question | Chosen | Turned down, and why |
|---|---|---|
| Who makes history of the lines? | The command, with the ledger's own encoders. | A new kind of write with a given time would let an admin alter history, and each change would take its turn in its account. |
| What is copied to the temporary file? | Only the keys and the preimages of the accounts that have later changes. Their old pages go straight from the backup. | Writing a whole new backup is simpler, and needs as much room as the ledger. |
| How are the lines sorted? | Into 256 buckets by hash, each of which is sorted in memory. | A merge sort would also bound the memory for one huge account. But its keys must be in memory anyway, to make the preimages. |
| How is an earlier time reached? | By the same cut that the nodes make, over one account in memory. | Undoing by the lines needs the values that they replaced, which they lack. |
| How is a gap found? | By running balances, and by transactions that lack a leg. | A line that records each file's period would break every reader of `quillmark changes`. |
| How long is a page? | 10 ms, or 4 KiB. | Fuller pages load faster, but history expires by the page, so `history expire` would leave older lines behind. |

## What it costs

A file of 2.1 million lines and 584 MB had 700,000 payments, from 100,000 wallets to 1,000 shops and one fee account. It was imported into three nodes of 1,000 groups.
Reading and checking it took 9 s, and writing and reading back 21 s, of which the fee account alone took the last 8. The command used 680 MB. That is one run on a crowded machine, after a first that was killed as it began to write.

## What went wrong

- The old preimages first went straight from the backup too. A load refuses any stored record in its range that it does not hold itself, and the new preimages lie among the old. The ledger's test loaded one record at a time, and so missed that.

## What is left

- A gap is missed if no account that it added to has a later line.
- A line does not tell one add from several, so a restored change has `delta` where the original had `delta_sum`.
- A line of version 0.3 does not say that a write to one account with no memo was a transaction. Its history then expires by age, unless another transaction came before it.
- The wait for resends is a whole minute after the last change, since a line has no deadline.
