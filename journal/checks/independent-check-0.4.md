# The independent check of 0.4

A model made this check. It had written none of the node, and built [the recorder and the checker](independent) from the requirements, the manual and `quillmark.proto`.
It read the code of the cluster clock only afterwards, to aim further faults at it. The handling of processes and disks follows [an earlier check](payments-under-attack.md).

**It found no loss, and no wrong balance, order or cut.** One promise about dates was too strong, and has been corrected ([bug 920](../bugs/920-dates-after-most-members-restart.md)).
**Its third run [printed `BROKEN`](#the-third-run-which-printed-broken).** Three transactions ran after their deadlines ([bug 922](../bugs/922-two-wrong-clocks-become-the-majority.md)), and two nodes exited unasked ([bug 921](../bugs/921-empty-disk-exits-after-a-clock-was-ahead.md)). Neither is fixed.
**[Its fourth run](#the-fourth-run-which-held), after bug 922 was fixed, printed `HELD`.**

## Running it

As root, with `cc`, `ip` and `unshare`:

    cargo build --release -p quillmark-cli
    cargo build --profile quick -p quillmark-client --example pipe
    .venv/bin/python journal/checks/independent/run.py $PWD/target/release/quillmark /tmp/record --pipe $PWD/target/quick/examples/pipe

It takes 9 to 12 minutes on 10 cores, leaves 2 GB of records, and prints a verdict for each promise. The last line is `HELD`, `BROKEN`, or `INCOMPLETE` if it covered too little, such as under a million acknowledged writes.
`episode.py` records one cluster, and `check.py` judges a record again.

## The load

Each cluster is offered 2,500 requests a second on 1,400 accounts, besides floods. Most are payments to three merchants, which take the fast path. The rest are chosen to race:

- Up to three captures, a void and a large debit aim at one moment, which is often the hold's expiry.
- Accounts are frozen, thawed, closed and given other floors amid their payments. So is a merchant.
- There are exchanges, payouts of up to 16 legs, repeated idempotency keys, writes that break a rule, plain writes, scans and reads of several accounts.
- An acknowledgement may be followed at once by a read or a statement. Others ask for `Now` and for sums, and follow the feed from changing nodes.
- Some writes are sent twice at once, some again up to 25 s later, and some after their deadlines. Half of those that get `BUSY` are left so.

Requests go through `Pipeline`, through `Execute` on any node, and through the Rust client. Every copy is recorded, with its reply and both times.
In the end every account's whole history is read. A backup that was made under load is restored into another cluster, and exported.

## The faults

| Cluster | Nodes | Faults |
|---|---|---|
| `failures` | 4, with 2,000 groups | Kills of one, two or all; SIGTERM; pauses; isolation and one-way cuts; an old or an empty disk; moves of the busiest groups; floods |
| `witness` | 3 and a witness | The same, without moves, and with a wrong clock and a restart while another node is down |
| `five` | 6, with five replicas | The same as the first, with two old or empty disks at once, and wrong clocks |
| `fast-path` | 4 | Most of those, and jumps of the clocks. Each fault waits until standing prepares are in use. |
| `overload` | 4, with slow syncs and up to 4 lanes | Floods of 20,000 writes at once, or 5,000 large ones, that ignore the windows or go through the Rust client. Half meet a failure. |
| `clocks` | 5 | One or two clocks are wrong by 0.6 s to 400 days, one jitters, or most jump and return. Nodes fail meanwhile. |
| `long-jumps` | 7 | All clocks are wrong for 45 s at a time, and right for 5 s or a little more. Four of seven stay wrong through a restart of all, with three members of the metadata group right. |
| `any-clocks` | 4 | All restart with wrong clocks, all differ, or all stay wrong for over a minute. Dates are not judged from the first such restart or lasting step on. |

A preloaded library shifts each node's wall clock, and routing rules in a network namespace drop its packets.

## The promises

The counts are of comparisons. Every promise held in the first two runs. The first had the release build of 38db32a7, and the second a `quick` build of a2505326.

| Promise | How it was checked | First run | Second run |
|---|---|---|---|
| An acknowledged write is durable, also with an old or empty disk | It is in the final history, at the time in its reply. | 2,551,970 | 2,302,322 |
| A transaction is all or nothing | Its changes are in just its accounts, with one time. The history holds nothing that was not sent. | 5,132,992 | 4,635,132 |
| A resent write runs at most once | No account has it twice, and all answered copies have one outcome. | 3,055,663 | 2,816,996 |
| A refusal or an abort has no effect | Such a write is in no history. If another copy ran, the checks of order count only from when that was sent. | 1,095,619 | 1,034,087 |
| Writes replay in the order of their times | A model of an account runs them. It must explain each running balance, each read and each abort. | 10,214,029 | 9,080,393 |
| Requests are strictly serializable | The graph of conflicts and real time has no cycle, and conflicting writes differ in time. | 2,859,618 | 2,558,651 |
| Versions order a group's plain requests | They never fall in real time, and no two writes share one. | 506,913 | 522,285 |
| Rules bind every write | In that replay no write passes a floor, a freeze or a currency, and each decline has its reason. | 6,795,837 | 5,948,079 |
| Holds reserve money | No debit spends what is held. No capture exceeds its hold, follows its end, or follows a write or a `Now` that had reached the expiry. | 192,050 | 164,451 |
| A time from `Now` is past | It covers every write that was shown before the call, and every write that is sent later exceeds it. | 2,582,911 | 2,332,567 |
| A statement is final | It equals the final history up to its time, which covers all that was acknowledged before. | 43,510 | 37,809 |
| Sums, exports and backups are cuts | Each equals the history at its time, and is not stale. Each currency sums to zero. | 622 | 490 |
| The feed has no gap | Each change is the history's, in its account's order, and comes before a watermark passes it. | 6,120,676 | 5,503,685 |
| A date is within 3 s | It is compared with the true times of sending and of the reply. | 2,421,610 | 2,149,716 |
| A late request is not started | A write never ran if it was sent, or its node resumed, over 10 ms after its deadline. With a few clocks wrong that is 1.5 s. Plain writes' dates are compared with their deadlines too. | 86,138 | 65,819 |
| A removal is final | That replica never shows a role again, even on a disk from before the move. | 152,046 | 127,432 |
| No node exits unasked | The processes are watched, and every reply must match a request. | 8 clusters | 8 clusters |

| What it covered | First run | Second run |
|---|---|---|
| Writes sent, and acknowledged | 3,742,782 and 2,551,970 | 3,450,466 and 2,302,322 |
| Payments on the fast path, and recoveries of standing prepares | 926,250 and 725 | 660,900 and 575 |
| Writes left as `BUSY` | 344,993 | 399,178 |
| Writes that the Rust client answered, and refused | 196,659 and 159,269 | 205,907 and 89,139 |
| Unknown outcomes that ran, and that did not | 14,526 and 80,667 | 15,244 and 98,813 |
| Holds, captures and voids that ran | 19,337, 6,172 and 3,467 | 16,543, 4,318 and 2,919 |
| Declined for an expired hold, and for a frozen account | 17,836 and 31,216 | 15,529 and 22,761 |
| Faults, and those that began with the fast path in use | 153 and 147 | 146 and 138 |
| Processes in which the load opened lanes | 109 | 107 |
| The worst date | 0.73 s off | 0.93 s off |
| The latest start, with a few clocks wrong | 0.2 s late | 0.2 s late |

Fourteen earlier clusters, recorded while the check was being written, had another 2,171,634 acknowledged writes, and broke nothing.

## The third run, which printed `BROKEN`

It had a `quick` build of 67720940, and the machine's load average was 200 to 240. It was not repeated, and the checker was not changed. Another model, which had written none of the node, traced the failures.

Seven clusters were judged in time, with 1,979,512 acknowledged writes. Fourteen of the 17 promises held, and all 24 lies were caught.
The cluster `five` had been recorded in full, but the run's time limit ended its judging. `check.py` judged that same record afterwards. It had 438,065 more acknowledged writes, and broke one promise.

| Cluster | What was reported | Whose fault | Cause |
|---|---|---|---|
| `clocks` | Three transactions were started 3 s after their deadlines. | The node's | Two of five clocks were wrong, and two other nodes died. The metadata group shrank to three, and the wrong clocks were its majority. See [bug 922](../bugs/922-two-wrong-clocks-become-the-majority.md), which can also spoil dates. |
| `witness` and `five` | In each, a node exited with 1. | The node's, by design | It had once started with its clock ahead, and now started on an empty disk. One more start was enough. See [bug 921](../bugs/921-empty-disk-exits-after-a-clock-was-ahead.md). |
| `any-clocks` | A write was dated 3.087 s ahead. | The checker's | The write ran after all nodes had restarted with wrong clocks, when dates are not promised. |
| `witness` and `five` | `cluster wait` did not end. | The rig's | It waited for the node that had exited, which the rig starts again only after the wait. |
| `five` | It was not judged. | The rig's | Those three minutes of waiting took it past the run's time limit. |

**The date.** The checker judges every write that was *sent* before it announces a restart with wrong clocks. This write was sent 0.9 s before that, through the Rust client, and answered 6.7 s later.
Meanwhile all four nodes had been restarted with clocks 2.7 to 3.3 s ahead, and the write's date lies after that restart. The other writes of that second were up to 3.3 s ahead too, and no write that was answered before the restart was ahead at all.
The checker [now judges](changed-tests.md#the-independent-checks-dates-and-its-wait) such a write against the true time plus the clocks' error.

**The wait.** The rig takes `--timeout` for a limit on the whole wait, but that limits each answer. So each of its two waits ran for the 90 s after which the rig kills a command. Both clusters met no further fault after that.
The rig now starts a node that exits during such a wait, and still reports the exit.

No failure was put down to a stall of the machine.

## The fourth run, which held

It ran once, on the quick build of 98425559, beside a run of `chaos`. All 17 promises held in all eight clusters, and all 27 planted lies were caught.
Clients sent 4,168,089 writes, of which 2,951,569 were acknowledged, and 1,123,372 payments took the fast path. No date was wrong by more than 0.65 s, and no node exited unasked.

The faults are drawn at random, so this run need not have met those of the third. Bug 921 is still open, and bug 922 has tests of its own.

## The check can fail

- Each run plants 27 lies (24 in the first three runs) in a true record, one at a time, such as a lost credit, a stale read, a `BUSY` payment that ran, and a capture after its expiry. There is one for every promise, and each must be caught under that very promise. All were. The first run's record had no place for one of them, so that lie was changed and all were planted again.
- With `--faults all_disks_go_back`, real nodes lose 3 s of writes. The check reported 2,086 lost writes, and twelve of the 17 promises as broken.

## What else it saw

- When one node's clock steps ahead, that node refuses a few requests as `EXPIRED` although their deadlines are seconds away. It is [by design](../../docs/internals/time.md#dates), and none of them ran.
- With the machine's load average near 300, `cluster wait` twice did not succeed in 90 s after two of six disks had been emptied. `status` showed every group serving. The check now eases its load while it waits, and this has not recurred. Liveness is reported, and not judged.
- Two alarms were the checker's own mistakes. It took a void of an expired hold to succeed, which only the clients' `void` does. And it did not expect a capture that is judged just in time to record the rest of its hold as expired, which the API allows.

## What it does not cover

- Latency, and so the 10 ms. The machine was crowded.
- Power cuts, bad blocks, full disks, clones, `cluster recover`, the expiry of history, upgrades and TLS. A kill loses nothing that was written but not synced.
- Monotonic clocks that stop or drift, and links that are slow and not cut.
- Deadlines while most clocks are wrong, and calls with only a gRPC timeout.
- Votes, which cannot be seen from outside, and whether a removed replica serves data. Removals are judged by roles.
- The Python, Go and TypeScript clients, and the Rust client's own ids and `transfer`. It is given whole requests.
- More than seven nodes or 2,000 groups, and overload that lasts over a few seconds.
