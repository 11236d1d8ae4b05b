# Judging a history from outside

**Status:** in use. The workload records in the ledger which writes ran, so that no outcome stays unknown. The long runs are of version 0.1.

**The problem.** A search for a linearization is exponential in the number of overlapping requests, and every write
whose outcome is unknown overlaps all later ones. Faults make many such writes, and hot groups make many overlaps.

**Options.**

1. Search everything, and leave unknown writes open for ever. Not built: hot accounts would stay undecided.
2. Trust `version` alone. It is cheap, but a node that is wrong about its data may be wrong about its versions too.
3. Make the workload testify. Chosen. Every write reads the account's state, signs it, and leaves an entry under its
   own number. A listing after the last deadline then says of every write whether it ran, so no outcome stays unknown.
   Versions are checked everywhere, and porcupine-rs checks the cooler accounts again without them.

An account counts as cool if no more than 60 of its requests began within any 5 s. That is decided before the search
starts, so an account is never excused for being hard to decide.

**Can the checks fail?** `crates/lab/chaos/src/check/tests.rs` plants one bug at a time in a correct history. The whole
tool was also pointed, with `--cluster`, at a throwaway in-memory server that misbehaved on one chance in 50:

| The server's bug | Reported |
|---|---|
| None | Nothing, in 42,369 attempts |
| Acknowledges a write and drops it | 74 lost writes, 80 wrong values, 43 non-linearizable accounts |
| Runs a resend again | 3 differing resends, 5 version errors, 10 wrong values, 4 non-linearizable accounts |
| Answers from a removed replica | 58 such answers |
| Shows a role after its removal | 205 such roles |
| Runs an expired request | Nothing in 3 s, with only 49 attempts sent expired; 36 in 20 s at five times the rate |

Against that server, 400,000 groups and 2.7 million attempts took 142 MiB at the peak. The history is on disk in 64
parts, of which four are in memory at a time.

**What it cannot see.** Votes, except through the role that a node reports. Missing syncs, unless the cluster is on
other machines whose power is cut. A follower's copy, until that follower leads. A removal that repair or rebalancing
later undoes is left out and counted, since nobody outside can tell when the new replica arrived.

## The long runs

| | `--seed 2027 --duration 30m`, at 58fab04 | `--seed 240 --groups 400000 --duration 5m`, at about 7050691 |
|---|---|---|
| Faults | 611, of all 16 kinds | 7, since each waits for the cluster to be whole again |
| Writes acknowledged; refused at every attempt | 1,705,875; 256,205 | 1,275,599; 58,192 |
| Reads answered | 2,835,329 | 1,690,924 |
| Removals acknowledged; attempts at removed replicas | 13,683; 542,285 | 322; 161,961 |
| Violations, of any of the 15 kinds | 0 | 0 |

## Damage, exports and backups

The fault `damage` goes ahead of two in three of the faults that take no disk away. It has one node damage about fifteen of its copies, each in one of eight ways, and at times its copy of the
metadata group. A group is damaged on one node only, until that copy is gone. The damage stays through the kills, cuts and moves that follow. Before a disk is taken away, and at the end, each
damaged copy is proved, and must be sound or be replaced within a minute.

Such a run takes exports and backups in turn, and restores each backup that is confirmed into a second cluster. Every account in them must hold each write that was acknowledged before the command began,
none that was sent after it ended, and no write without those before it. Its other keys must be what those writes left. Either command may fail during the faults, but not after them.

`quillmark chaos --seed 62035 --duration 30m` passed on 7298b8d3, built with the `quick` profile, on 32 cores with a load of 90 to 200. It was the only long run with damage.

| | |
|---|---|
| Faults | 265, of all 23 kinds: 78 of damage, 18 kills and 59 power cuts |
| Damage injected | 1,099 times, 118 to 159 in each way. 936 of those copies were seen to be replaced or moved away. |
| Writes acknowledged; refused at every attempt | 1,467,196; 464,716 |
| Reads answered | 1,664,264 |
| Removals acknowledged | 3,689 |
| Backups confirmed and restored; failed under faults | 20; 4 |
| Exports confirmed; failed under faults | 21; 3 |
| Violations, of any of the 16 kinds | 0 |

**What it cannot see.** Damage to two copies of one group, or to messages, which only [the simulator](../48-simulated-damage.md) makes. Whether the scrubber would have found untouched damage unasked. An injection that finds
no record to act on is counted all the same.
