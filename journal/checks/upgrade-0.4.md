# The upgrade from 0.3.1 to 0.4

This is a model-made check. The old program was commit 9c258c6e, built with the `quick` profile. The new one was commit 38db32a7. The *later build* was a `quick` one from shortly after it, with the fix of bug 910.
One machine of 32 virtual cores held all the nodes and the load. **Other work kept its load average between 70 and 360,** so every time here is far worse than a cluster's own machines would give.

No run lost a write or gave a wrong answer. The check found [one bug](../bugs/910-old-init-is-refused.md), and one gap in the way back.

## Under load

`scripts/rehearse-upgrade` ran five nodes of 0.3.1, with that release's Python client, which was never restarted. Accounts got their balances by puts, as in an import.
It then made payments with keys and a fee, plain writes, and reads of the fee account, each with a deadline of 2 s. The nodes were stopped within 150 ms of the start of a move, which had not ended.

Afterwards it sent every key again, and demanded the following.

- Each payment is once in each of its three statements, at one time, which is the time that its client was told. Every running balance adds up, and equals the account's balance.
- The statements up to a time before the stop are as 0.3.1 gave them. Every acknowledged write is there.
- Two consumers of the feed have just the lines of the statements, in their order. One was the old command, which ran throughout. The other was stopped, and the new command went on from its cursor file.
- The move has ended, and can still be followed by its id. In the small runs, `audit` passes too.

| Groups | How 0.3.1 stopped | Then | Payments | Unanswered at first | Result |
|---|---|---|---|---|---|
| 1,000 | SIGTERM | | 21,239 | 364 | Right |
| 1,000 | SIGKILL | 14 rounds of kills from 4 ms after the start on, a kill of all, and three amid the moves of imported balances | 21,606 | 2,818 | Right |
| 1,000 | SIGTERM | The way back | 2,764 | 37 | Right |
| 400,000 | SIGTERM | | | 3,037 | Not checked: the run reached its time limit, since it then began with a backup of 4.5 minutes |
| 400,000 | SIGKILL | | 11,817 | 3,342 | Right |
| 400,000, later build | SIGTERM | | 10,581 | 3,212 | Right |
| 400,000, later build | SIGKILL | | 11,408 | 4,112 | Right |
| 1,000, later build and its Python client | SIGTERM | The way back | 8,584 | 199 | Right |
| 1,000, later build and its Python client | SIGKILL | The same kills | 13,234 | 1,564 | Right |

The early kills fall on the directory's new format, the cluster's new version and its first clock, all of which come within the first start. They are timed, and not aimed at one step.

## The outage at 240,000 replicas a node

Five nodes had 400,000 groups, each with one write, and in the first two runs 0.4 was a release build. The load was 200 payments and 100 writes a second. The times are in seconds from the first signal.

| Stop | Load average | First write | First payment | Last request that failed | `cluster wait` ended |
|---|---|---|---|---|---|
| SIGTERM | 139 to 162 | 10.4 | 12.2 | 29.0 | 31.3 |
| SIGKILL | 129 to 155 | 13.6 | 15.6 | 27.7 | 30.0 |
| SIGTERM, later build | 69 to 71 | 11.7 | 13.3 | 23.4 | 29.2 |
| SIGKILL, later build | 79 to 113 | 9.0 | 13.5 | 26.6 | 29.9 |

In the first two runs one node's log shows 1.5 to 2.5 s for the stop, 2.5 to 3.3 s to open the store, and 4 to 5.4 s to load the replicas. The rest is 400,000 elections, which are limited by cores.
So the aim of 30 s is met, though barely on this machine. Nodes with full groups, or a long log to replay, were not tried.

## Payments after a restart of all nodes

[An earlier run](../investigations/failures-at-the-peak.md) had found payments slow for over 15 s after all nodes of 0.4 restart. It was traced with `bench payments-restart-all` at lower rates, and a build that printed each page of a [sweep](../302-sifting-a-sweep.md).
**It is not fixed.** An upgrade has only the first two of these costs, since 0.3.1 leaves no standing prepares.

| With 150,000 groups and 2,000 payments a second, at a load average of 105 | Seconds after the kill |
|---|---|
| The nodes start, load their replicas and exchange vote floors | 0 to 7 |
| The groups elect leaders | 7 to 17 |
| The 30 standing prepares are recovered. Their sweeps sift 3,033 pages, and collect from 79,746 groups, which is a tenth of those. | 11 to 20 |
| Payments are served in full | From about 23 |

- **My first guess was wrong.** I expected that sifts time out on a busy node, or that sweeps give up waiting for elections, since either has whole pages collected from. Neither happened once. A change for both was therefore dropped.
- A collection is an entry, so the sweeps added nearly half as many entries as the elections did.
- By reading, a sift cannot clear a group that has been written to since the restart, because a head has only the time of its last change. Each of the 30 sweeps then collects from it.
  At the peak, most groups are written to within seconds, so that cost would approach 2.4 million entries. Two runs that were to show this by varying the writes were spoilt by the machine's other work.
  In one of them, with almost no plain writes, an eighth of the groups were still collected from. So groups that have no leader yet are probably a second source.
- A fix would have each replica remember the first stretch of time without changes after its start, and let a sift go by that. A mistake there loses credits, and its gain could not be measured that day, so it was not built.

With 40,000 groups and 800 payments a second, all was served again 5 s after the start. At a load average of 250, five full nodes got under a core each, and their elections alone took 85 s.

## The way back

It was tried as [the guide](../../docs/operating/upgrade.md#going-back) has it, by `scripts/rehearse-upgrade --back`. The restored export equalled the one at the backup. The later payments were then repeated from the saved feed, and all statements were right.

The guide used to say only "restore the backup", which fails once the series has a later one.

| The later backup was made by | What the `restore` of 0.3.1 does without `--id` |
|---|---|
| The command of 0.4 | It refuses the format, and writes nothing. |
| The command of 0.3.1, from nodes of 0.4 | It stops half-way, with "a load is malformed". Its `--verify` had called that backup intact. |

Version 0.4 restores that second backup whole. So the nodes do not refuse the old command, which would leave a forgotten schedule with no backups at all.

## Samples

The tests already opened disks of 0.3.1 that were stopped, or killed with payments undecided, and its backups. `disks-0.3.1-moving` adds 20 moves under way, a cursor file, keys in doubt and imported balances.
Two new tests use it, of which one kills nodes throughout the upgrade. The samples of directory formats 5 to 8 and 10, and of backup formats 1 and 2, still open.

## The clients of 0.3.1

The black-box tests of 0.3.1 were built with one change: their harness starts the nodes of 0.4. The command and all four clients were the old ones. At first every test failed, by bug 910. The nodes then had its fix.

| Tests of 0.3.1 | Passed | The differences |
|---|---|---|
| Conformance, each through Rust, Python, TypeScript and Go | 25 of 25 | |
| The Python client, the examples, and the command's output and exit codes | 93 of 94 | A plain gRPC client writes without request ids. It passes with `--allow-writes-without-id`. |
| The feed, transactions, cuts, listings and audits, through the Rust client and the command | 44 of 48 | Three run the old `audit`, which exits 1 on the new records of history. One waits for an account's first change to expire, which 0.4 keeps. |

## The scripts of earlier bugs

The model-made scripts that first showed the bugs of 0.2, 0.3.0 and 0.3.1 were run too. They are not in the repository. The table is for commit 38db32a7.

| | Bugs 279 to 358 | Reports and trials of 0.3.1 |
|---|---|---|
| They hold as they are | 81 | 32 |
| They hold after the changelog's steps: `--no-floor`, or `--allow-writes-without-id` | 16 | 7 |
| They hold once the feed goes to a file, as 0.3.1 demands, or with a missing import supplied | 5 | |
| It holds with [backups of differences](../330-backups-of-differences.md), which came after that commit | | 1 |
| They test what is gone: a cursor file with a pipe, or the guide's recipe for holds | 2 | 1 |
| They need the program of 0.2, and were not run | 3 | |
| It passes the round in which its fault used to show, and then moves a group off a node that lacks it | | 1 |

On the later build, the script of bug 303 failed, which had held before. It destroys all three disks of a payer's group amid payments, and the payee then had 1,157 of 1,161 acknowledged credits.
A payment under a standing prepare is only in its payer's group until it is deposited, so those four were lost whole. That is [a stated limit](../../docs/guarantees.md#after-a-forced-recovery) of 0.4, and whether it shows depends on timing.
