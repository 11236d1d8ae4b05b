# 107. After all clocks have jumped ahead, writes are refused when the true time gets there

**Status:** fixed. Jumps of under a minute cost nothing, as far as memory allows. After longer ones a write runs under [a fresh id](../105-fresh-ids.md). A caller that keeps its own id is still refused, as the argument below says that it must be.

**Found by** the review of commit 7c70588, as a suspect. A developer then reproduced it.

## How it showed

The clocks of all nodes and clients were 300 s ahead for 10 s, and then right again. Five minutes later, writes with ids were refused as `EXPIRED` before their deadlines. No write ran twice.

## Cause

The writes that were made during the jump have deadlines that come round again, and their outcomes have been forgotten. A group cannot tell a new write with such a deadline from a resent one, and must refuse both.

## Fix

**Short jumps.** A group forgets by the time in its entries, which its leader chooses. That time now follows a step ahead only once the step has lasted for 60 s by the monotonic clock (`liveness/clocks.rs`).
Until then it goes on from where it was. So after a shorter jump the outcomes are still there when their deadlines come round, and are forgotten only then. Deadlines are judged as before.
The ledger is unchanged, and is safe whatever time an entry has, so no write can run twice by this.

**A node that starts during the jump** has seen no step. So while a step is on probation, each heartbeat comes with a note that gives the time without it, and how long the probation has left.
A node that has had a time of its own for less long than the probation has lasted takes it up. If every node is down at once during the jump, none can: nothing on a disk tells clocks that are 300 s ahead from a cluster that was off for 300 s.

**Hot groups.** What is kept through a jump stays in the group's index until the true time gets there. Outcomes whose deadlines are over 65 s from an entry's time are now packed into sorted runs (`ledger/distant.rs`).
There they take 8 bytes each and 24 a record, where they took 24 to 80 and 96. They are found and forgotten exactly as before, so no answer changes.

- An index that filled its share during a jump gives most of it back at the first entry afterwards, so `BUSY` ends.
- They are out of the hash table, which doubles when it is over half full and has had many removals, and shrinks only when nearly empty. That is the likely cause of `BUSY` that once began 80 s after a jump.
- A hot group still forgets by the jumped time while its leader's indexes take over a sixteenth of their share (`member/sweep.rs`), but that now holds several times as many outcomes: by calculation, up to about 700,000 with 1 GiB.

Some such bound there must be, by the argument below: each outcome that is kept takes room for as long as the jump was wide. To move it from memory to the disk would take a second index there, by id, and a read for every write.
For the same reason a long series of jumps, each of which fills the index, can still use up its share.

**Long jumps.** No fix can be complete. Suppose that a group of at most B bits never runs a write twice, whatever the clocks do, and runs every new write that comes in time while the clocks are right.

1. Let all clocks be a year ahead from the cluster's first start. Nothing inside differs from a cluster whose clocks are right, so the group must take writes. Take n > B possible writes,
   each with its own id, and with deadlines spread over as long a time as it takes. Clients send some subset of them.
2. There are 2^n subsets and at most 2^B states. So two subsets S and T leave the same state, and some write w is in S and not in T. The writes can be chosen to leave the same data, by putting one value.
3. Now the clocks are set right, and a year later w arrives before its deadline. After S it is a late copy, and must not run. After T it is new, and must. The state is the same, so one of the two demands fails.

Nothing here depends on a step ahead, so watching for one with a monotonic clock does not help. Nor can the group refuse to follow the step back, which would refuse every write for a year.
A filter of bounded size only makes the refusals rarer, and refuses nearly everything once n is far beyond B. The way out is for an id to name something that the group has issued, such as a session, and the API lets clients choose ids freely.
So one demand must give way, and it is the one that costs only time.

Since the fix of [bug 54](54-wrong-clock.md) a jump of a minority of the nodes' clocks is overruled, so it takes most of them and the clients'.

## Test

`writes_go_on_when_the_true_time_reaches_what_all_clocks_once_showed` used to be an expected failure, and now passes with jumps of 10 and 50 s. Also `the_time_of_entries_follows_a_step_ahead_only_once_it_has_lasted`.
`a_short_jump_of_the_clocks_does_not_leave_a_hot_groups_index_full` fails without the exception for hot groups.
`they_do_so_even_if_the_nodes_restarted_in_turn_during_the_jump` fails without the note. `nor_does_it_if_the_deadlines_outlast_the_jump` was an expected failure until outcomes were packed.
`packing_changes_no_answer_through_any_jumps` resends writes through random jumps, to a copy that keeps its index and to one that rebuilds it for each entry.
On real nodes of 256 MiB, with deadlines of 30 s and a jump of a day for 30 s, a hot group took 27,000 writes a second as soon as the clocks were right, where 670c927 stayed at 1,900.
That load fills the share with no jump too, so it then got `BUSY` in spells.
`they_do_so_even_if_the_clocks_showed_it_for_over_a_minute` was an expected failure until groups issued ids.

## Cost

After a step ahead of over a second, right or wrong, outcomes are kept for up to a minute longer, and each group that is written meanwhile gets one more sweep. If the clocks come back, they are kept until the group is written after their deadlines.
They count towards the memory for indexes, of which hot groups can so lose a small part until then.
Meanwhile each write with an id searches the packed runs too, and the first entry after a jump packs all that was left, in one turn.
The note makes the peer protocol 7. A node of protocol 6 still links, and ignores it. A cluster that this build founds names 7 in its map, which earlier builds refuse.

## Review

Before short jumps were fixed, the argument was read. The first one held in substance, but claimed too much: it did not rule out a bounded cure for short jumps. It was replaced by the one above. The bug loses no data, and a write that it refuses has no effect.

A tester then tried the fix on three real nodes, in runs of about 19,000 writes to keys of their own, with 12,000 copies resent at any later time. The clocks jumped by 100 s: ahead and back, together or one by one,
behind and back, for good, on one node, and beside a kill, a pause or a restart. Two more runs had 16 random jumps of up to a day, with restarts. No write ran twice or late, and none was lost, or ran though it was refused.

- After a jump of 25 s, no write was refused as `EXPIRED` before its deadline, where the build before refused 8,582. With a node that started during the jump, 2,974 were. The random runs had such refusals too.
- **The fix had a fault of its own.** During a jump of a day for 50 s, a hot group's outcomes filled the share for indexes on nodes of 256 MiB, and nothing would have freed it for a day.
  The group took 1,900 writes a second where it had taken 65,000, also once the clocks were right. The build before recovered at once. Hence the exception for hot groups, with which the same run had no refusal at all.
- The test of that showed [bug 156](156-short-deadlines-after-a-jump.md).

Another tester read that exception, and ran a hot group through [random jumps](156-short-deadlines-after-a-jump.md#review). No write ran twice or late.
**It does not help where deadlines are long.** Outcomes whose deadlines have not passed when the jump ends must be kept, and can fill the share by themselves. With deadlines of 30 s and a jump of a day for 30 s,
a group on nodes of 256 MiB took only 1,900 writes a second for all of the next 150 s. So did 0b2396f, for the 80 s that it was watched. Without a jump that load fills the share too, but the group got over it in about 50 s, and then filled it again.
That led to the packing, which came after these reviews, as did the note.

A later tester attacked both on real nodes, and broke neither.

- **The packing.** A hot and a quiet group took 2.6 million writes with ids through some 35 steps of all clocks, among kills and snapshots. Some jumps went back to an earlier one's time, and the true time reached others.
  730,000 writes from within a jump were resent and answered again. None ran twice or got another answer, and the hot group's copies ended with one checksum, also where one was on 670c927.
- **The note.** All clocks were 75 s ahead for 30 s while the nodes restarted: in turn, two at once, every 2 s, or beside a node of 670c927. None of about 1,400 writes was refused in any run as the true time got there. With 670c927 alone, 1,038 of 1,362 were.
- The load with deadlines of 30 s still gets `BUSY` for 45 s at a time, as it does with no jump.

A mixed cluster can be restarted in turn under load. It cannot be *founded* by a node of this build: one of 670c927 then ignores the map without a word, and `init` waits for it. The manual now says so.
