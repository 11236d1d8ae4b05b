# 254. A write that ran only on a damaged leader is acknowledged, and a backup lacks it

**Status:** fixed.

**Found by:** a tester, in the review of [bug 237](237-sound-copies-count-as-behind.md), which had named it as a limit. On real processes.

## How it showed

All nodes are up. A balance of 100 is damaged to 101 on the leader, as bad memory would do it, and the scrubber has not yet passed. A debit of 101 with a floor of 0 is acknowledged.
A backup is then confirmed, and restores 100, though it [should hold every acknowledged write](../../docs/backup.md). With the damage left out, the debit is refused.

## Cause

The log holds requests, and each copy works out their outcomes. The client was told the leader's. Both followers aborted the debit, and their copies outvote the leader's, as they will when the group is scrubbed.

## Fix

A leader tells a write's outcome only once it is *corroborated*: another voter has had the same (`replica/member/corroboration.rs`).

- As an entry commits, the leader tells each voter that holds it, and asks for a checksum of its replies. All of them apply it side by side, and the first equal checksum releases the replies.
- A resent write is an entry like any other, so its stored outcome is compared too.
- If every voter that is present reports another checksum, or cannot tell, the entry's writes end as `OUTCOME_UNKNOWN`. After the first such report, a voter that lags is awaited for a second. Deadlines hold as before.
- A different checksum has the group scrubbed at once, unless the scrubber is off. The scrubber's rules still decide which copy goes. A client that resends is then told the majority's outcome.
- A follower keeps the checksums of at most 16 entries, and of one in a quiet group. A leader has no more than 16 unanswered, so a question that was lost can be asked again.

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
The storm has not been timed with it. These runs had three nodes, 4,000 groups and their data in memory. Each pair ran side by side on a machine that was several times overloaded, so only the ratios mean anything.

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
- A write that is committed, and not yet corroborated when its leader is deposed, ends as unknown. It used to be answered.
- Replies of over 4 KiB are held within half of the memory for entries. Beyond that their writes end as unknown.

## What is left

- A read still rests on the leader's copy alone.
- Two copies with the same damage corroborate each other, as when one was made from the other by a snapshot that could not be checked.
- While a voter that speaks only protocol 7 is up, its groups' writes are answered as before.
- The metadata group's edits are not corroborated. Its records have checksums of their own, and it must be able to work with one voter.
