# 164. A witness that has passed a caveat's checksum is shelved for good

**Status:** fixed by [proved copies](../49-copies.md). A snapshot is proved by its receiver, so nothing is left to check later, and no copy of an adopted group is shelved. The test is `a_repair_while_the_third_member_is_away_leaves_no_copy_shelved`.

The rest is as it was written for version 0.2, when its status was: open. Seven causes are mended, but [the commonest two cannot be](#why-the-rest-stay). No data is lost, and no answer is wrong.

**Found by:** a tester of bug 98's fix, on real processes.

## How it showed

Two nodes of a sound cluster were paused in turn, under load. Afterwards some groups kept a caveat and two shelved copies for good. With a spool of 64 KiB that was 10 groups of 150 after one such turn,
and with no spool 2 of 150. With 1 MiB, or with kills in place of pauses, one short run each left none. No dispute was raised.
After 192 crashes in 70 s, with a spool of 64 KiB, 12 of 16 groups had some, up to three on a node. Those were not traced.

Such copies are the last witnesses, so a node keeps them even when it is short of room. They add up with each overlap. And if the group's copies were damaged, the right values would be kept, but no alarm raised.

## Cause

[A shelved copy can be compared](98-laggard-gets-a-damaged-copy.md) only at the index of a checksum, and these stood beyond it. A trace of every message that moved a follower's commit index showed three ways there.

1. **The witness had led, and the second reading was missing.** It had applied entries that the next leader did not yet know to be committed, which is what that reading is for. But a node kept only 16 orders for
   a reading, and one failure calls for one in many groups at once. In one run of 150 groups, the sender never took it in 14.
2. **A probe committed the witness's log.** The spool remembers where a group's entries began, even after it has lost them, and a probe for that position was sent from this memory. A probe tells the follower that all up to there
   is committed. So the witness applied the entries that had been in flight, and then needed a snapshot all the same. That happens with no spool too.
3. **The witness caught up from the log, and was away again before it had been compared.** It then needs a snapshot, and stands where no checksum was read. This took absences of one to three seconds, of all three nodes in turn.

By reading there is a fourth: a spool that has lost a group's newest entries still sends the older ones. And in one of the tester's cases the snapshot was not urgent, its comparison failed although the third member was present,
and that member went on for a moment before it was paused. [Bug 98's review](98-laggard-gets-a-damaged-copy.md#review) has one more cause, which is mended.

## Fix

At first, of the first two. An order for a second reading is now *firm* (`state/appointments.rs`): a node keeps 1,024 of those, apart from the 16 others. Landmarks have since taken their place. And the spool answers no probe from memory once the first of the group's records is gone,
so the leader turns to a snapshot at once. Nothing has changed in when a shelved copy is deleted.

The case that first showed the bug was run with a spool of 64 KiB and with none. It left copies in one run of two before, in one of four with the first fix, and in none of nine with both.

Twelve short pauses of all three nodes in turn still left copies in two runs of four: 121 and 45 of them, with 150 groups.

### Landmarks

The third and fourth causes are mended by having the witness read as it passes the checksum (`scrub/landmarks.rs`, `state/readings.rs`).

- A witness gets beyond that index only on a message from a copy that bears the caveat: an append, a notice, a vote or a request for one, or an acknowledgement if the witness leads. So each of those is preceded,
  in the same lane, by the caveat's *landmarks*, which are the indexes of its checksums. That begins as soon as the sender has frozen its copy.
- The witness's node stores the order, and the group's writer freezes the copy as it leaves that index. The checksum is stored too, and outlasts the copy. No commit and no apply waits for the reading.
- If a snapshot later brings that caveat, the stored checksum is weighed as the shelved copy's own would be. If it is equal, the caveat is struck. If it differs, that is a dispute, and the copy stays.
  It speaks for no caveat that the copy bore, or was the source of. It is forgotten half a minute or more after no replica bears its caveats.
- The second reading is taken in the same way, so no comparison displaces it, and a restart does not lose its order. It is now also at the sender's commit index, for a third member that was present and ahead of the frozen copy.
  A snapshot waits up to two seconds for a reading that is under way, so as to carry it.

Traces of the twelve pauses then showed a fifth cause. **A witness that had briefly led had an entry of its own at the second checksum's index.** It was asked to apply its log up to there, refused, and stayed short of the first checksum too.
It is now asked for each checksum in turn. Nothing has changed in when a shelved copy is deleted.

The option that lost was to tell a witness of no commit beyond the checksum until it has been compared. That needs no new message, but fills the witness's memory, and does nothing once the witness leads.

### Under random faults

[There](../checks/promises/seventh-check.md#not-settled), 19 runs of 44 ended with copies shelved. Six runs of that kind, of 70 or 80 s, were then traced. Three with no spool left 174 copies, and three with one left 7.
A script sorted the 128 caveats that kept them, and a few of each kind were read.

| Caveats | What became of the third member | In those that were read |
|---|---|---|
| 72 | It was shelved short of the checksum. | Neither follower's log reached an entry that had been committed. So the disk that had it had gone back in time, or been emptied. |
| 45 | It was never shelved. | Its disk was emptied, or its replica was removed: written off after 4 s away, or by a move that was under way. |
| 7 | The caveat had no checksum. | A leader had moved, and its successor had to send a snapshot before the move was over. |
| 4 | It was shelved at the checksum. | It was equal, but was moved away before the others had heard. |

None of those that were read had passed a checksum unread.

**An equal witness whose replica has left now tells the others,** by a new step of `Admin.Condemn`. They used to learn it only from a comparison with that replica's new copy. That mends the last row.

### An attempt that was undone

In 3c3d4b8d, a last witness that stood at no checksum was also compared key by key with its node's present copy, and deleted if that had every one of its values.
`witness_reaches_no_checksum.py` then passed, until it was made to change a balance too. Only copies in which nothing had since been changed or deleted were freed.

It was undone before any release. It weakened the promise that such copies are kept. It lost the only record of which keys were absent, and so of a key that damage had added.
And it showed no gain: with both changes, two of the seeds with no spool left 79 and 14 copies, where they had left 54 and 25. They raised no dispute. A seed does not fix the timing.

## Why the rest stay

A caveat's checksum is at a committed entry. So some other member's log reaches it, and that member can be brought there and compared. In the first two rows that very member has lost the entry, or has left.
In a repair it is the damaged one. What remains is a copy from before entries that nobody has any more.

Take a key whose value there differs from the present one. In one history the leader's copy was damaged. In another a client wrote that very value, in one of those entries.
The copies and logs that remain are the same in both. An alarm would be false in the second, which is nearly every case, and deleting the copy would lose the right value in the first. So it stays, and the log warns.

Each way round that needs something to be kept beforehand, and none was built:

- **A version beside each value,** or a running checksum of the copy. Either changes every write, and the format of every copy.
- **The entries themselves,** for a follower that has acknowledged them and may yet lose them. That has no bound.
- **The copy of a witness that is removed.** It would have to apply its log, and be read, after its removal. Or a move would have to wait again at its end, and for a node that has been given up on.
- **A checksum for a leader that moves,** which would mend the third row. Every such move would read its copy once more, and have the followers read too.

## What is left

The twelve short pauses left no copy in ten runs, on a crowded machine, and twelve kills in their place left none in two. The build before left 114 in its one run there.
But the same pauses with 60 groups and the Rust tests' load left some in one run of four. That run was not traced. By reading, these remain:

- A leader that has been deposed during a pause enters a caveat as it wakes, at an index that the others have passed. Its snapshot is refused, but it may pass the caveat on later, before it has been compared.
- A witness's log reaches no checksum, or it has applied more than the first and lacks the entry of the second.
- The only second checksum is on a node that is away when the witness is shelved. Checksums travel only with snapshots.
- A witness crashes between passing a landmark and storing its checksum, and was flushed meanwhile. Or its node still speaks protocol 6.

In each of these cases, and in the table's first three, the copy stays shelved, and the log says so after a minute. No dispute is raised if it differs.

## Test

`a_witness_that_caught_up_from_the_log_and_was_away_again_still_shows_that_it_differs` stages the third cause with damage, and fails on the build before. `long_pauses_of_two_nodes_in_turn_leave_nothing_shelved` is the case that first showed the bug, with 60 groups.
Of the store alone are `the_landmarks_of_many_groups_are_all_read_and_displace_no_appointment` and `not_even_the_start_is_read_of_entries_that_are_lost`. The fifth cause has no test of its own.
`known-issues/plain/witness_passes_the_checksum.py` has the twelve short pauses. It depends on timing, and now seldom shows the bug.
`witness_reaches_no_checksum.py`, beside it, depends on none: a damaged copy is repaired while the third member is away and has missed writes. It left a copy shelved in four runs of four, and none without the damage. It now [condemns that copy directly](../checks/changed-tests.md#an-expected-failure-that-a-slow-disk-could-keep-from-being-staged).
In `black_box/shelf.rs`, `a_witness_that_reaches_no_checksum_stays_if_it_has_the_only_right_value` shows that such a copy is kept.
`a_witness_that_is_moved_away_as_soon_as_it_is_shelved_still_clears_the_others` depends on a race on the build before, and failed there in two runs of three.

## Cost

**Protocol 7 and format 8.** There is a new message, which goes only to peers that speak 7, and the log's values hold the readings. The samples of that format are one such record, and the directories of three nodes.
While a group bears a caveat with a checksum, most of its messages are preceded by a small one, and take a lock. A witness that catches up from the log is read once or twice more, at the pace of a backup, and each order and each checksum is a write to the log.
A writer with over 24 MiB of its group unflushed at a landmark waits for the buffer to be frozen. None of this was measured.
A follower that holds more than its leader knows could say so in answer to the probe that is no longer sent. It now gets a snapshot that it did not need.

`CondemnRequest` has a new step and a field. An earlier release refuses the step, and the caller tries again later. Each such call is a line in the audit log.

## Review

This is of the first two fixes. A tester who wrote neither found no fault in them, on real processes.

- **Catching up.** Three nodes with 150 groups, under load, had a node killed, paused, stopped, and killed again as it caught up, each for 8 s. With the default spool, and with one of 16 MiB, no snapshot was sent.
  With 8 MiB and 4 MiB, which overflowed, and with no spool, no more were sent than by 0b2396f, to within a few in a hundred. `cluster wait` took about 3 s every time, and each run's 30,000 acknowledged writes were all read back.
- **The case that first showed the bug** left no copy in ten runs: five as it was, two with no spool, and three with a scrub every 5 s. The twelve short pauses left six copies in one run of two.
- Three runs of a minute under overlapping faults, checked against an exact model, broke no promise.
- The two new tests wait for no thread or clock, and passed 20 times. They were not run again without their fixes.

By reading, a group still has only one order, so an ordinary one for the same group displaces a firm one. The runs with a scrub did not show it. Second readings in more than 1,024 groups at once were not tried.

### Of the landmarks' formats

Another tester tried what [the manual](../../docs/operating/change.md#a-rolling-restart) says of upgrades, on real processes under load, and found it true.

- A cluster of 670c927 was upgraded one node at a time, with six short pauses and a spool of 64 KiB after each step. One of 7c70588 was upgraded with every node stopped. No write was lost, and the scrubber found no damage or dispute.
  Each node held three shelved copies just after the last pauses of the first. Those were not followed up.
- Both releases then refused a directory of format 8, and left its files in place. A node of 670c927 was not admitted to a cluster that this build had founded.

Format 8 had no sample of whole directories, as each earlier one has. `disks-8` is one, with a witness's reading in it.

### Of a witness that tells the others

A tester who did not write it found no fault, in five runs on real processes. Twelve groups sent unchecked snapshots, four of them from a damaged copy, and each witness was moved away as soon as it was shelved.
Every run ended with the sound groups free of caveats and shelved copies. The damaged ones kept their caveats, and the right value could be exported from the witness.

- **Beside 401f03b1.** With the other three nodes on that release, two sound groups stayed unsettled for the 20 s that they were watched. With only the witness's node on it, five did.
  They settled once those nodes were upgraded. That release answers the new step with "no such step", and no copy was replaced or condemned.
- **Damage after the checksum,** passed on by a second unchecked snapshot. The witness stayed, with the right value. No dispute was raised, as it reached no checksum of that snapshot. In the other four runs, just the damaged groups were disputed.

The same tester undid [the attempt](#an-attempt-that-was-undone). `witness_reaches_no_checksum.py` then left a copy shelved again.
