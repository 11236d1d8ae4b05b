# 98. Copies that cannot be compared are replaced by a damaged one

**Status:** fixed.

**Found by:** the review of commit 7c70588, as a suspect. A developer then reproduced it.

## How it showed

The leader's copy differed. A follower that came back beyond the spool got that copy, and so did the successor of a lost disk. After two such snapshots all three copies agree, and the scrubber finds them sound.

## Cause

[Bug 16's fix](16-two-moves.md) compares the leader's copy with the one that leaves. One that lags, is lost or is condemned cannot be read at any index that the leader still has.

## Fix

The leader then compares its copy with that of a voter that stays, the *reference* (`scrub/spread.rs`). If they differ, the snapshot waits and a dispute is raised. The metadata group does the same at each of its moves.
`keep-copy` no longer needs an answer from a voter that the cluster has written off, or that dispute could never be settled.

A group's first move is checked in the same way. Remembering that the new copy is unchecked would not do: once the last independent copy lags, it is too late to compare.
That move prefers the reference, which spares a node that is being drained, and falls back on the copy that leaves. All three copies are still independent, so a leader that differs is outvoted and repaired, and the move goes on.

### Snapshots that cannot be checked first

That left the snapshot for which no other copy can be read, as when it is urgent. The third member is away, and waiting would stop a group that has a majority. When that member came back beyond the spool,
the leader's copy was compared with its own descendant, and the last independent copy was overwritten. Now (`scrub/caveats.rs`, `scrub/settle.rs`, `state/shelf.rs`):

1. The sender reads the snapshot's checksum into a *caveat*. Both copies bear it durably before the snapshot is installed, and every later snapshot passes it on. A copy without it is a *witness*.
2. The store never deletes a sound copy for one that bears a caveat which it lacks. It *shelves* it, in the write that installs the other. That covers the first follower's old copy, and the third member's.
3. Before a witness is replaced, it applies its own log as far as the checksum's index, by an empty append in the leader's name, and is flushed, since its log is about to go. The shelved copy is then compared with the checksum. If it differs, that is a dispute.
4. A witness that was the leader may have applied more than the snapshot held. So both copies are read again at the last entry that the sender had from earlier leaders.
5. A witness that catches up from the log is compared directly, at once. Equality strikes the caveat, and a shelved copy is deleted when no replica bears its caveats.

The twins:

- **A candidate's copy** (bugs 114 and 125), **the metadata group**, and the snapshots that follow `keep-copy` or `recover` all take this path.
- **A leader that moves** gives its copy to its successor uncompared, since no other is lost. Both bear a caveat without a checksum until it has left, so that the successor cannot pass for a witness.
- **A move** that removes the last witness compares that one, and not the reference.
- **A full node** surrenders the last witness only after finding it equal to the checksum. **A condemned copy** is not shelved: it is unreadable, or was outvoted by independent copies, or an operator chose another.

The options that lost:

- **Hold back the second snapshot.** The stale copy could never be the one to keep, since it lacks acknowledged writes. Shelving saves the same bytes, and leaves the group its third copy, or its majority.
- **Compare key by key with the replaced copy.** Values carry no version, and the entries between the two are gone, so a difference cannot be told from a later write.

## What cannot be done

Two copies can be compared only at one index. The first follower's old copy stands before entries that no longer exist, which is why it needed a snapshot. So only the third can reach an index that the leader's copy has had since.
If that disk is destroyed, or written off and its replica removed, then take two histories: in one a key was damaged, and in the other a client wrote that very value in one of the lost entries. Every disk that is left is the same in both,
so nothing can raise an alarm in the first alone. The first follower's old copy stays shelved then, with every value that was written before it fell behind. If it had none, or a condemned one, or gave it up
for room while the third was only away, then the third disk held the only independent copy.

Nor can a shelved copy mend the group by itself. It is one against one, and lacks the later writes.

Two cases are only not done. One is [bug 164](164-witness-passes-the-checksum.md). And if the sender had just restarted, the witness may have applied more than the snapshot held, and yet lack the entry of the second reading. It is then shelved but not compared, and stays until an operator discards it.

## Test

`a_laggard_gets_no_copy_that_differs_from_the_third_members`, `a_lost_copy_is_not_replaced_by_one_that_differs_from_the_third_members`, `a_first_move_passes_on_no_copy_that_differs`.
Those of the second half are in `black_box/caveats.rs`, beginning with `a_second_snapshot_keeps_the_last_independent_copy_and_shows_that_it_differs`. The surrender of a last witness has no test. The move of one is [bug 194](194-move-deletes-the-last-witness.md).

## Cost

**Protocol 6 and format 7.** A snapshot's opening has the caveats, the log's values keep them, and the list of garbage has a new reason. So the upgrade needs every node stopped. `Digest`, `Condemn` and `ReadGroups` gain fields or values.
An unchecked snapshot's sender reads its copy twice, both ends wait for one more sync, and the receiver for a flush. A large group that has lost its majority waits for that reading too. A witness can delay its snapshot by three seconds, if it fails to apply its log.
The replaced copy takes its room until the third member is back, and if that never happens, until an operator discards it. `export --shelved` and `cluster discard-shelved` are there for that.

Before a snapshot for a laggard, a repair or a lost disk, two copies are read in full, at the pace of a backup. So rebuilding a node reads three times as much, and a large group waits about twice as long for its third copy.
A reference whose store stands still delays the snapshot by five seconds. During a dispute the group has only two current copies, until an operator acts. `Digest` has a new field.

Every move of a follower now reads three copies where it read one, and waits for a reference that lags. Three pairs of `quillmark bench storm --scale 0.1 --short` ran side by side, under a load of about 200 on 32 cores.
Their 200 removals took 4.1, 6.1 and 8.6 s before, and 7.4, 9.3 and 12.0 s after. Two pairs at `--scale 0.3` ran in turn, under a load of about 30. Their 600 removals took 2.0 s both times before, and **6.5 and 5.3 s** after.
The stressed node's quiet p99 in the wave was 7.5 and 9.5 ms before, and 9.7 and 18.9 after. The builds also differed by other fixes, and the machine was shared.
At full size, on a machine of its own, [the 2,000 removals took 6.2 to 6.7 s](../checks/cost-of-the-fixes.md), and quiet p99 in the wave was 10.6 ms in the only undisturbed run, against about 8 before.

Where the time goes was looked for on a crowded machine only. In one storm at `--scale 0.3`, under a load of about 200, the median comparison took 0.2 s, and a tenth took over 0.7 s. It is two rounds of calls, each served by threads of low priority,
and holds one of the three streams to its target meanwhile. That bounds a wave, and was left: more comparisons at once would displace each other's appointments, of which a node keeps 16, and then go unchecked.
No copy is read on a thread that serves writes. One fixed wait was found, and is [bug 154](154-late-voter-is-not-told.md), but mending it made no wave measurably shorter. With no other writes, 600 removals took 3.6 s before the comparisons, and 3.2 and 3.5 s with them.

## Review

A tester who had not written the fix tried its second half on real processes, on a crowded machine.

- **Without the fix,** that is with no caveat ever entered, the three tests in `caveats.rs` that stage damage fail. The three of sound groups pass, as they should.
- **Damage under load.** In directories of 0b2396f, every leader's copy was garbled, and nodes were then paused or killed in turn, with no spool. Of 180 groups in three runs, 120 ended with three right copies.
  The other 60 ended with three damaged ones, and each of those had raised an alarm and had the right value on a shelf.
- **Sound clusters,** of three and five nodes, with absences in turn, moves, and crashes at calls of the file system, checked against an exact model. No answer or copy was wrong, and no dispute was raised.
- **A shelved copy** was in no backup or plain export. After its replica's removal it stayed on the disk, and `export --shelved` got nothing, before or after a restart. Once the node had a new replica of the group, that
  command showed it again, as the manual says. It outlasted `recover`, and `discard-shelved` deleted it.
- **A fault, mended.** A shelved copy that was found equal was deleted at once, before the others had heard of it. Under load a second snapshot often followed, and brought the caveat back, with no witness left. Caveats and shelved
  copies then stayed for good. An equal copy is now kept until no replica bears its caveats, or room is short. The test is `a_witness_that_needs_another_snapshot_before_the_others_have_heard_it_still_clears_them`. It depends on a race, and failed in two runs of three without this.
  Another tester then killed three nodes in turn, six times, under load and with no spool. Up to 35 copies were shelved at once, and none was left at the end. No dispute was raised, and all 23,232 writes were read back. That was one run, with ample room.
- **Also found:** [bug 163](163-remains-take-the-room.md), which is not this fix's doing, and [bug 164](164-witness-passes-the-checksum.md), which is.

Not tried: the surrender of a last witness, and a disk that fills with last witnesses after the third node has been written off.
