# 164. A witness that has passed a caveat's checksum is shelved for good

**Status:** open, though two of its causes are mended. No data is lost, and no answer is wrong.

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

Of the first two. An order for a second reading is now *firm* (`state/appointments.rs`): a node keeps 1,024 of those, apart from the 16 others. And the spool answers no probe from memory once the first of the group's records is gone,
so the leader turns to a snapshot at once. Nothing has changed in when a shelved copy is deleted.

The case that first showed the bug was run with a spool of 64 KiB and with none. It left copies in one run of two before, in one of four with the first fix, and in none of nine with both.

## What is left

Twelve short pauses of all three nodes in turn still left copies in two runs of four: 121 and 45 of them, with 150 groups. The two groups that were traced had the third cause. Before the fixes it was one run of two.

That was not attempted. Every follower is told what is committed as it catches up, and to withhold that until it has been compared would hold back a member that the group may need.
A likelier way is for a witness to note its own checksum as its log passes a caveat's index. It would have to hear of the caveat first, and so far only snapshots carry them.

## Test

`firm_appointments_of_many_groups_are_all_kept_and_displace_no_others` and `not_even_the_start_is_read_of_entries_that_are_lost`, each of which fails without its fix. Both are of the store alone.
`known-issues/plain/witness_passes_the_checksum.py` shows what is left, with the twelve short pauses. It depends on timing.

## Cost

A write searches the list of orders while one may be its group's, and that list can now be longer for the moment of a failover. This was not measured.
A follower that holds more than its leader knows could say so in answer to the probe that is no longer sent. It now gets a snapshot that it did not need.

## Review

A tester who wrote neither fix found no fault in them, on real processes.

- **Catching up.** Three nodes with 150 groups, under load, had a node killed, paused, stopped, and killed again as it caught up, each for 8 s. With the default spool, and with one of 16 MiB, no snapshot was sent.
  With 8 MiB and 4 MiB, which overflowed, and with no spool, no more were sent than by 0b2396f, to within a few in a hundred. `cluster wait` took about 3 s every time, and each run's 30,000 acknowledged writes were all read back.
- **The case that first showed the bug** left no copy in ten runs: five as it was, two with no spool, and three with a scrub every 5 s. The twelve short pauses left six copies in one run of two.
- Three runs of a minute under overlapping faults, checked against an exact model, broke no promise.
- The two new tests wait for no thread or clock, and passed 20 times. They were not run again without their fixes.

By reading, a group still has only one order, so an ordinary one for the same group displaces a firm one. The runs with a scrub did not show it. Second readings in more than 1,024 groups at once were not tried.
