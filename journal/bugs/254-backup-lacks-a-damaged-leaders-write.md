# 254. A write that ran only on a damaged leader is acknowledged, and a backup lacks it

**Status:** fixed.

**Found by:** a tester, in the review of [bug 237](237-sound-copies-count-as-behind.md), which had named it as a limit. On real processes.

## How it showed

All nodes are up. A balance of 100 is damaged to 101 on the leader, as bad memory would do it, and the scrubber has not yet passed. A debit of 101 with a floor of 0 is acknowledged.
A backup is then confirmed, and restores 100, though it [should hold every acknowledged write](../../docs/operating/backup.md). With the damage left out, the debit is refused.

## Cause

The log holds requests, and each copy works out their outcomes. The client was told the leader's. Both followers aborted the debit, and their copies outvote the leader's, as they will when the group is scrubbed.

## Fix

A leader tells a write's outcome only once it is *corroborated*: another voter has had the same (`replica/member/corroboration.rs`).

- As an entry commits, the leader tells each voter that holds it, and asks for a checksum of its replies. All of them apply it side by side, and the first equal checksum releases the replies.
- A resent write is an entry like any other, so its stored outcome is compared too.
- If every voter that is present reports another checksum, or cannot tell, the entry's writes end as `OUTCOME_UNKNOWN`. After the first such report, a voter that lags is awaited for a second. Deadlines hold as before.
- A different checksum has the group scrubbed at once, unless the scrubber is off. The scrubber's rules still decide which copy goes. A client that resends is then told the majority's outcome.
- A follower keeps the checksums of at most 16 entries. In a quiet group it keeps one, unless it is always too late to be asked: then it keeps all 16, in 256 bytes. A leader has no more than 16 unanswered, so a question that was lost can be asked again.

These were judged by reading, and not built:

| Way | Why not |
|---|---|
| Have a backup keep the leader's copy | It has the damage. That was bug 237. |
| Have a backup report the group as disputed if its leader is outvoted | That works only until the next election or scrub. The debit is then gone from the group too, and no later backup can know of it. |
| Corroborate only guards, floors and adds | Every posting has an add, so it would save little. And the reply to a plain `Put` has the group's version, which is wrong on a copy that has run a write alone. |
| A checksum on each value | It misses damage that is done before the checksum is made, and a key that is missing. |

## Tests

On real nodes: `a_debit_that_ran_only_on_a_damaged_leader_is_never_acknowledged` and `such_a_debit_has_its_group_scrubbed_and_its_client_is_told_the_majoritys_outcome`. Both fail without the fix.
The replica's `corroboration.rs` covers a damaged leader or follower, a member that is away, lost reports, restarts, deadlines, leader transfers, memory and an earlier build.
The simulator fails if two copies ever report different outcomes. [Some tests changed](../checks/changed-tests.md#with-bug-254).

The script that first showed the bug now finds that the promise holds. Three nodes were upgraded one by one from 401f03b1 under load, and one went back and forth: all 3,380 writes succeeded, and ran once.

## Cost

**Every write takes one more round trip between nodes,** with no sync in it, and followers apply at once what they used to apply at leisure. That puts [the fourth promise](../../docs/guarantees.md#4-quiet-writes-stay-fast) further out of reach.
[In the short storm](../checks/cost-of-the-fixes.md#corroborated-writes-against-the-first-build), b91b6c4d held that promise in two runs of three. Its quiet p99 in the wave was 8.96 to 9.98 ms, against 6.08 and 7.17 in undisturbed runs of 7c70588, and it took about 13% more CPU. That is the cost of all the fixes up to this one.

The runs below compare it with a recent build. They had three nodes, 4,000 groups and their data in memory. Each pair ran side by side on a machine that was several times overloaded, so only the ratios mean anything.

| Load | Figure | Before (8e6a2685) | After |
|---|---|---|---|
| 1,500 quiet writes a second | Median, ms | 12.4, 12.0, 12.2 | 21.0, 14.0, 18.7 |
| | p99, ms | 81, 82, 59 | 133, 103, 108 |
| | CPU, µs a write | 594, 591, 589 | 605, 634, 628 |
| 500 a second, and five saturated groups | Quiet median, ms | 12.7, 12.8 | 16.3, 18.2 |
| | Quiet p99, ms | 50, 45 | 51, 58 |
| | Hot writes a second | 8,519, 8,608 | 8,435, 9,594 |

- The peer protocol is now 8. A build that speaks only 7 still links to this one, but cannot join a cluster that this one has founded.
- With one member away, writes also wait for the other follower's state store. If that has stalled, they end as unknown. Reads wait too, once 16 entries are unanswered.
- Once a damaged leader has run a write alone, its version differs, so all its group's writes end as unknown until its copy is replaced or another node leads. With a member away or in a dispute, the scrubber cannot do that.
- The same holds if a damaged follower has had another outcome while the third member is away, though the leader is sound. The writes run all the same, and `status` at first counted the group as serving. That is [bug 268](268-two-copies-disagree.md).
- A write that is committed, and not yet corroborated when its leader is deposed, ends as unknown. It used to be answered.
- Replies of over 4 KiB are held within half of the memory for entries. Beyond that their writes end as unknown.

## What is left

- A read still rests on the leader's copy alone.
- Two copies with the same damage corroborate each other, as when one was made from the other by a snapshot that could not be checked.
- While a voter that speaks only protocol 7 is up, its groups' writes are answered as before.
- The metadata group's edits are not corroborated. Its records have checksums of their own, and it must be able to work with one voter.

## Review

A tester who did not write the fix ran it on real nodes, on a machine that was several times overloaded. It should stay.

- The script that first showed the bug fails on 8e6a2685, and passes with the fix.
- Six runs of random faults under load, of about four minutes each and on 3 to 8 nodes, broke no promise. They had kills, pauses, cuts, lossy links, power cuts, old and empty disks, moves and resends. No leader logged a difference between copies.
- Drains, a clean stop and a retirement under load left no outcome unknown. Nor did an upgrade from 401f03b1, in which one node went back and forth: all 84,104 writes ran once.
- A full disk, `recover`, and a follower whose state store had stalled, with the third member up and then killed, showed nothing new. Floods of writes with replies of up to 480 kB ended, with memory near that of 8e6a2685, though fewer of them succeeded.
- One cost had not been named, and is now above: a damaged follower while the third member is away. In three runs of three, every later write ended as unknown, where 8e6a2685 answered them all.
  In the run that started the third again, the copy was replaced and writes were answered within seconds. Two copies cannot tell which of them is sound, so to answer would bring the bug back.
- That a follower which is never asked keeps 16 checksums was found by reading, and not measured. The storm and large clusters were not run.
