# History over time: filters, expiry and cuts

**Status:** in every node.

## Filters that name only accounts

History's files lacked [the filters](85-cold-scans.md) of the other tables, so a cold statement read a block of every run.

| Way | Verdict |
|---|---|
| Keys and accounts, as entries have | Not built. It would triple the keys that a posting gives the sieve, and nothing looks them up. |
| **Accounts alone,** at about ten bits | Built. In the store's test, a cold scan reads one block where three runs cover its range. |

A flush adds one hash for each account in each section, and a merge no longer hashes every key. Neither was timed. These filters get only the memory that the others leave.
Two things trusted a loaded filter about *keys*: a lookup, which now scans in that table, and weeding, which would have dropped deletions that hide something.

## Who is too old

The feed refused by the group's last expired change. The API allows that, since it says that changes *may* have expired. But a consumer of one account's payments was then refused for a neighbour's plain write.
A read now goes by the cutoffs of the accounts in its share, which it passes anyway. A share that has lost any change after its start is still refused, even if that lies beyond its `through`.

## Half an hour of payments

Three nodes with 256 groups took 600 payments a second for 31 minutes: 1,116,188 of three legs, with a memo of 100 bytes, and none failed. Every 30 s, `history expire` took all that was over two minutes old.

| Minute | 1 | 2 | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|---|---|
| Node 1's state store, MiB | 16 | 30 | 40 | 40 | 46 | 59 | 43 | 43 |

From the third minute on, every sample of every node lay between 35 and 66 MiB. At the first rate it would have reached 450. The trial balance was 0 at the end. That build did not yet have the filters above.

## Cuts of 400,000 groups

[With bare entries](94-cuts.md#what-it-costs) an export had taken 53 s. These are three runs each, in seconds, on five nodes with 20 keys, at a load average of 47 to 60. One build ran after the other.

| | `export` | Nodes' CPU | `backup` | Nodes' CPU |
|---|---|---|---|---|
| 79fb89a9 | 11.7, 11.8, 12.6 | 13.0, 12.7, 13.4 | 6.7, 7.5, 7.6 | 10.7, 11.4, 12.6 |
| With closings | 7.0, 6.2, 5.7 | 6.6, 4.7, 4.6 | 4.7, 3.8, 3.7 | 6.1, 5.6, 5.8 |

## A cursor and a pipe

`changes` saved its cursor once its lines were in the pipe, so they were lost if the reader died. It now waits until the pipe is empty.
No writer can know what a reader has done with lines that it has taken, and a socket is not waited for. Such a consumer should keep the cursor itself, as `examples/load_sqlite.py` does.
