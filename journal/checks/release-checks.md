# The long checks of version 0.2

**Status:** passed, after [one seed of the simulator](#the-seed-that-failed) had led to a last fix, and with one earlier failure of `quillmark chaos` that is not explained. Since then its seed 3301 has [failed twice](#long-runs-on-d74bfbd6), and that is still open. No run lost an acknowledged write or gave a wrong answer.

Unless a row says otherwise, each ran on virtual machines of 8 cores that did nothing else, from a build with the `quick` profile.

| Check | Commit | Result |
|---|---|---|
| The simulator, seeds 0 to 299,999 | 1b3a16b | All pass. |
| The same, before that fix | 263a3be | **One failed,** and the others passed. All had passed on bd836a1 and 4530426. |
| The simulator, 20,000 seeds that damage copies | bd836a1 | All pass. |
| `scripts/planted-bugs` | 263a3be | 29 of 29 are caught. |
| `scripts/check-model` | 707730b | All 34 searches hold, and all 42 controls fail. |
| `quillmark chaos`, 30 minutes with true power cuts | See [below](#chaos) | Seven runs passed, each with at least 58 power cuts, and two failed. The last was on 263a3be. |

## The simulator

On 263a3be the seeds had 2.4 million acknowledged removals, and about 2,100 of them ended early with two disks of a group at fault. A sixth of them ran on a shared machine.

### The seed that failed

**Seed 230970 showed a wait that [the fence](../18-fence.md) is meant to prevent. Nothing was lost, and 1b3a16b mends it.** `simulate --replay 230970` on 263a3be repeats it.

1. Node 4 restarts, and node 1, a member of the metadata group, dies 2.6 s later.
2. The metadata group then grows from three members to five, and node 4 is one of the newcomers. Its new replica stays silent, and awaits node 1. By our reading, that is because
   `settled_until` takes all five for voters, and node 4 cannot yet rule out that it held this replica before it restarted.
3. The move that would take the metadata group off node 1 needs that replica, so it does not end. Node 1 is therefore never fenced, and nobody can mark it.
4. Node 4 is stopped cleanly. After its restart, every group that it shares with node 1 waits.

Our first guess was that node 4 left too early, since `may_stop` does not wait for a disk that is already awaited. Without that clause it waits its 7 s, and the seed fails all the same.
The fix has two parts: such a node now stays for its mark, and a metadata group that shrinks keeps a willing member before one that is stopping. The seed is now a test.
The code at fault had not changed since 4530426. Changes to the replica shifted the timing of every seed, so the fault was most likely there before, and was not met.

### Earlier runs

On bd836a1 the 300,000 seeds had 508,202 rollbacks, 241,570 wipes, 43,024 clones and 2.4 million acknowledged removals. 2,151 of them ended early with two disks of a group at
fault, and were checked for safety alone. A panic ends a `quick` build, so the seeds ran in batches of 250: `simulate --first N --seeds 250`.

It took four long runs to get there. A seed means something only on the code that it ran on, and each fault of the system has a test that failed before its fix.

| Run | Seeds | What happened | Fix |
|---|---|---|---|
| Over 200,000 seeds, at about 9dbb075 | 55059, 108145, 121323, 149591, 170487, 190888 | A node went away with two of its disks listed in a group. Each was an exception to the other's [mark](../18-fence.md), so a restarted member waited. | 4963ab5 |
| | 165701 | The only two copies of a new cluster's first map were both rolled back. The nodes rightly asked for `quillmark init`. | The simulator |
| 300,000, with [clones](../42-ordered-boots.md): 27 failed | 251474 | Two silent members of the metadata group each named the other as leader. No command reached the real one, which had a majority. | 7c60cff |
| | 86615 | A node went on calling a new neighbour at its old address for a second after it had heard from it. That neighbour stopped meanwhile, without its mark. | 72b5a75 |
| | 235695 | The operator did not know of a disk that the nodes' map still listed. | The simulator |
| | 24 others | The new fault misled the simulator: it probed a twin that knew of no removal, moved one twin's address, or lost track of what a copy had synced. | The simulator |
| 300,000: 6 failed | 57215 | A deposed leader had proposed a voter, for which two members then waited. | The simulator |
| | 164833, 237018, 262806, 271670, 278902 | The previous change made the oracle forget a sync that had been rolled back. | The simulator |

[The list of changed tests](changed-tests.md#when-the-simulator-learnt-to-clone-nodes) has each change to the simulator.

Two more faults had been reported. An idle group in joint consensus could wait 20 to 30 s for each newcomer that was first in line to lead and took itself for a learner;
that is now 2 to 3 s (1b4b9df). And repair was said never to call back a replica that is leaving. It does, and the report came from a stale note in the journal.
`a_move_on_four_nodes_ends_whichever_of_them_dies_and_whenever` passed without any change.

## Planted bugs

On 263a3be all 29 were caught: 22 by a seed below 1,000, six by a staged test, and the store's by `the_kernel_fails_a_sync`. They were shared among three machines of 4 cores,
with `SEEDS=2000`, and on each the script first found that nothing fails without a planted bug.

The 28 of that time had all been caught on b8d0a6e. On 4313edf the script first stopped at its own check that nothing fails without a planted bug:
`compaction_goes_on_around_a_file_with_a_bad_block` failed, because flushes waited for a merge that a damaged file ruled out. c2cbdb4 has since mended that.
The bugs were then run without that check. The store's one bug was caught by `the_kernel_fails_a_sync`, and not by the failing test.

On 0b2396f all 40 were run, with `SEEDS=2000`, in two halves on a crowded machine. Nothing failed without a planted bug. **38 were caught:** 20 by a seed below 1,000, 17 by a staged test, and the store's as before.
Two were missed, because another defence now stands in front of each. Each has a new staged test, which fails with the bug and passes without it.

| Missed | Why | Now caught by |
|---|---|---|
| `hear-destroyed-disks` | By reading, the survivor tells a destroyed disk of its fate with every heartbeat, so the disk stops before its map is fetched. The new test loses that word for a while. | `a_destroyed_disk_that_has_not_heard_of_its_fate_passes_no_map_on` |
| `race-sync-while-joint` | In its staging a stalled leader now holds back the deciding acknowledgement, until it has stored another member's new boot. The new test demands the rule itself. | `a_leader_in_joint_consensus_sends_no_entry_before_it_has_synced_it` |

## Chaos

Each run is `quillmark chaos --seed N --duration 30m`, as root. A *throttled* disk was held to 40 MiB and 1,000 operations a second.

| Commit | Seed | Disk | Faults | Power cuts | Writes acknowledged | Result |
|---|---|---|---|---|---|---|
| c4352ca | 30 | Saturated by another job, on a shared machine | 175 | 36 | | **Failed** after 1,164 s: 241 groups had not recovered in time, and 399 moves were stuck. |
| c4352ca | 30 | | | | | Cut off by a shutdown, with no result. |
| 0fd3c41 | 30 | | 330 | 59 | 1,724,225 | Passed. |
| 0fd3c41 | 30 | Saturated by four writers | | | | Not judged: the nodes did not start in time. It was to last 15 minutes. |
| bd836a1 | 30 | | | | | The machine was lost after about 25 minutes, with its log. |
| bd836a1 | 31 | | 340 | 59 | 1,822,211 | Passed. |
| bd836a1 | 30 | Throttled | | 5 | | **Failed** after 206 s: 36 groups had lost their majority. |
| 22216e5 | 30 | Throttled | 178 | 61 | 1,514,144 | Passed. |
| 22216e5 | 32 | Throttled | 174 | 58 | 1,467,444 | Passed. |
| ea6190e | 30 | | 322 | 60 | 1,713,358 | Passed. |
| 4530426 | 30 | | | 60 | | Passed. |
| 263a3be | 31 | | 314 | 59 | 1,703,866 | Passed. The node has since had only a new rate for catching up, and the fix for [that seed](#the-seed-that-failed). |

**The first failure is not explained.** Remounts took 10 s in that run, and its disks came up healthy within 40 s of a restart. The slow disk may be the whole cause. The two
members that named each other, and the slow election in joint consensus, would each fit too, and both are fixed. No later run has shown it.

**The second was the test's own doing.** `two-failed-mounts` destroys two short-lived disks, so it holds back its moves, lest one group come to depend on both. On the slow disk the
two nodes were down past the repair time, and the rebalancer then filled both new disks. The groups that were examined each had one copy left. The fault now pauses the rebalancer too (22216e5).

## Seeds after the fixes

On 227251b, seeds 0 to 299,999 ran in 30 blocks, each of which stopped at its first failure. 22 blocks passed. Of the 8 failures, none was a lost write or a wrong answer to a request.
Four were [bug 126](../bugs/126-seat-for-a-node-given-up-on.md), and two are bugs [128](../bugs/128-caught-up-too-soon.md) and [129](../bugs/129-waits-despite-its-mark.md).
The other two were traced later, on that commit. Seed 88639 (a node kept 373 bytes of entries) is bug 126 too: the map went through 659 versions, giving a seat to a node that had been given up on.
In 211514 (a group with a connected majority did not serve), one voter had gone back to before its copy and another was fenced, so the third campaigned in vain. That is the state of [bug 125](../bugs/125-empty-voter-in-a-data-group.md),
but its fix also shifts the seed, so the pass proves nothing.
The seeds with disasters stopped at 9000003165, which is [bug 127](../bugs/127-recover-does-not-end.md).

More were run while later fixes came in, each on the commit of the hour, from 0b2396f to 7795027. So no one commit has passed them all.

| Kind | Seeds | Failed |
|---|---|---|
| Plain | 197,500 to 230,499 | 198519, which is bug 129 |
| With disasters | 9,000,003,166 to 9,000,023,399 | 9000003950, which is [bug 130](../bugs/130-old-copy-stays-behind.md) |
| With bad copies | The first 9,000 | None |
| With surrenders | The first 5,000 | None |

## Long runs on d74bfbd6

They shared one machine of 32 cores, whose load was up to 600. All but the seeds had priority there.

| Check | Result |
|---|---|
| `quillmark chaos --seed 60417 --duration 30m` | Passed, with 270 faults, 59 power cuts, 1,548,321 acknowledged writes and 3,963 removals. Seed 3301 ran beside it. |
| `quillmark chaos --seed 3301 --duration 30m` | **Failed** after 1,314 s, at a load of about 550: a minute after `two-failed-mounts` and two power cuts, 142 groups were still moving. It had 186 faults and 1,137,746 acknowledged writes, of which none was lost, and no answer was wrong. The moves were slow and not stuck: none was left when the nodes were started again from their disks. Staging it again showed [bug 221](../bugs/221-moves-wait-for-laggards.md), which is the likely cause. |
| [The test of 6 GiB on 8](../bugs/132-merge-frees-nothing.md#test) | Passed, for the first time. |
| The simulator, seeds 20,000 to 54,999 | **Seed 43719 failed,** on a node's time: [bug 218](../bugs/218-time-from-before-a-step.md). The others passed, and the run was then stopped for want of cores. |

## Long runs on 670c927

All shared one machine of 32 cores with much other work. The machine was then shut down, and their logs were lost, so these figures are from notes.

| Check | Load | Result |
|---|---|---|
| `quillmark chaos --seed 3301 --duration 30m` | 300 to 570 | **Failed** after 1,222 s: after `two-failed-mounts`, 835 groups stayed moving. Nothing was lost. That led to bug 176, whose fix [did not cure it](../bugs/176-repair-outlasts-the-absence.md#the-chaos-episode). |
| `storm-full` | 150 to 230 | None of 11.6 million answers was wrong, and no node exited. Every limit on latency was missed, which at that load says nothing. |
| The promises, on one build, by someone who wrote none of the node | | Of about 1.3 million writes none was lost, and no answer was wrong. L13, M3 and O6 were broken by new bugs, and B6, L16, S2, S10, S11 and O8 by known ones. B5 was not measured. The table itself was lost. |
| The review's 112 reproductions | | 105 held. Three could not stage their fault, and three missed limits on time. The last, for a dispute that hides a copy, uses a way round that `export --node` has replaced. |

## The soak on dfcc89e9

It ran at full size, on a machine of 32 cores whose load was 60 to 185. That machine was then shut down and the log was lost, so these figures are from notes.

- Of 87,278,834 answers none was wrong, one outcome was unknown, and no node exited. 99.26% of the quiet writes were served.
- **It missed both aims.** Quiet p99 was 162 ms, and memory grew by a factor of 1.18.
- No node stood still for 23 s again. But there were dips of 8 to 10 s, in which up to 28% of the quiet writes were missed. At that load they cannot be told from a want of cores, and they were not traced.

## Seeds on 401f03b1

Of the blocks of 1,000 seeds that were run, 189 passed, and three stopped at a failure. Seed 50719 is [bug 245](../bugs/245-busy-member-does-not-campaign.md), 147728 is [bug 232](../bugs/232-log-forgets-a-whole-group.md), and 183340 is [bug 258](../bugs/258-two-small-steps.md). This too is from notes.

## Long runs on the last builds

All shared one machine of 32 cores, whose load was 100 to 340, and whose host kept back up to half of its time. b91b6c4d has the last change to the node itself. 257d122a adds fixes to the command line and to the backup's reader.

| Check | Commit | Result |
|---|---|---|
| `quillmark chaos --seed 70107 --duration 30m` | b91b6c4d | Passed, with 216 faults, among them power cuts, 1,312,622 acknowledged writes and 2,558 removals. |
| The simulator | b91b6c4d | 120,000 of the seeds below 300,000 were run, and all passed. There were no cores for the rest. |
| [The test of 6 GiB on 8](../bugs/132-merge-frees-nothing.md#test) | 8e6a2685 | Passed, in 30 minutes. |
| `scripts/check-model` | 8e6a2685 | Its first 135 searches and controls came out as expected. It was stopped after two hours. |
| The promises | 257d122a | See [the tenth check](promises/tenth-check.md). |
| The promises | deea6af3 and 03cc2244 | See [the eleventh check](promises/eleventh-check.md). |
| The promises | 8bb4092f, d98a024d and 292d4881 | See [the twelfth check](promises/twelfth-check.md). |
| The simulator | 03cc2244 | The first 25,000 seeds passed. No more were run. |
| The review's 112 reproductions | 257d122a | 103 held, two failed, and 7 could not stage their faults. |
| `storm-full`, the soak and `scripts/planted-bugs` | | Not run on these builds. |

- One that failed, for a dispute that hides a copy, uses a way round that `export --node` has replaced.
- The other gives the groups 45 s to serve after `recover`, and 406 of 2,000 did not. In six more runs it held four times. The two with the lowest priority missed that limit too, and were watched for longer: all groups served, 75 and 200 s after the command, with no second `recover`.
- Three stagings could not build up their load or their map. Three more failed while the whole machine stood still for about a minute. The one for a condemned copy that is resumed fails in the same way on 401f03b1.

### A move that outlasted its test

On bd6e6cf4, `a_large_group_moves_and_its_disk_space_comes_back` failed in a full run of CI: the move of 200 MiB was not acknowledged within 55 s. It had passed in the two full runs before.
Beside that run, 2 of 6 more transfers took about 40 s where the others took under 5, and 2 of another 8 were slow too.
That was [bug 271](../bugs/271-snapshot-rereads-the-copy.md), which is fixed: the slow senders read up to 33 times the copy. The test is unchanged.

On a machine at a load of 200 to 650, the sender read too much in 12 of 24 runs before the fix, and in none of 36 after it. Four of those 36 still failed, in two pairs that ran at the same moment, while other work saturated the disk:

- In two, at a load of 650, the receiver could write only 1 to 4 MB/s for most of the time, and the move was not acknowledged.
- In two, the move ended, but node 4 did not lead within 55 s. The likely cause is [bug 274](../bugs/274-slow-beside-idle-peers.md), which is fixed. It may also be why `a_node_that_was_away_acknowledges_its_removal_only_on_return` once gave up a wait there.

## Upgrades to version 0.3

**From real builds,** once, on 803e8126. For each of 79fb89a9 and 7c70588, four nodes took over 9,000 guarded postings from the old Python client, with a full and an incremental backup on the way.
All nodes were then stopped under load, by SIGKILL in one run and SIGTERM in another. In all four runs:

- The new build had every acknowledged posting, nothing that had not been sent, and balances that counted the entries.
- It made a payment, gave the right trial balance, and adopted every group.
- The old build then refused the directory with exit code 1 and the format's number, and the new one found it unchanged.
- The old backup was verified, and restored to exactly the old build's export of 5,280 keys.

**The programs of 79fb89a9** worked against a new cluster: its README's tour, both Python snippets, `post_entry.py`, `transfer.py` with a crash, its client with a node down, and its own command.
Of its commands and flags, only `cluster keep-copy` is gone, as the changelog says. Its Rust example was not built.

**A rolling upgrade** is held by `payments_stay_right_while_every_node_rolls_forward_and_back_until_the_old_build_refuses`. Its newer build is this one with `--inject-next-version`,
which claims the next cluster version and stores nothing new. So it tests the gate, and cannot show that a later release keeps its additions behind it.
