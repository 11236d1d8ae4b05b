# 340. Reads of many accounts, and deletes of large values, take a node past `--memory`

**Status:** fixed. The tests are `large_reads_that_many_nodes_ask_of_one_stay_within_its_memory`, `a_backlog_of_reads_neither_ends_a_link_nor_keeps_a_vote_waiting`, `reads_that_could_find_much_take_turns_and_one_that_cannot_fit_is_invalid_after_one_pass` and `reads_that_wait_for_late_groups_give_up_their_turns_and_are_bounded_too`. For deletes it is `deletes_of_large_values_all_get_done_within_memory`.

**Found by:** independent tests of the guards, the store and the core.

## How it showed

Reads of 15 large values in each of 16 accounts took nodes with `--memory 256MiB` to as much as 411 MiB. They got `BUSY`, though they could only be `INVALID`. Sixteen requests that each deleted 255 large values took all three nodes to over 330 MiB.

## Cause

The coordinator of a read kept two passes of up to 16 MiB, was charged only for the request, and looked at the size last.
A leader charged 16 KiB for another node's step that could find 1 MiB, and nothing once the reply was in a link's outbox. So its memory grew with the number of nodes that asked, and a full outbox ended the link that payments share.

A write copied every value that it replaced, and was held against its allowance only afterwards. So each of sixteen threads could hold 16 MiB for a write that would have no effect. So could the check of a leg.

## Fix

A pass is charged for the most that it could find before it asks, and waits its turn within 16 MiB. Of the pass before it, only a digest is kept.
A read whose results are over twice the limit is `INVALID` after one pass. One that is nearer is told so once two passes agree, since a value that moves could be counted twice.

A write now only counts what it replaces beyond its allowance, and the check of a leg counts all of it. No result changes. The second try is charged as in [bug 339](339-replies-outgrow-memory.md).
A transaction's values move as its intents end, so those count against further oversized steps, and what they free counts until it is stored.

The two reproductions for reads still failed in 8 of 10 runs on a crowded machine, at up to 288 MiB. No share counts what the apply threads work with, nor the unused parts of huge pages, which were 25 MiB even at rest.
Below 512 MiB a node now uses no huge pages. One run without them peaked at 230 MiB, beside one with them at 272.
Six apply threads in place of sixteen were tried on top of that, and undone: 2 of 6 runs still failed, at up to 278 MiB, and far more reads got `BUSY` in place of `INVALID`.

The rest was then measured. `perf record -d` on page faults, joined with `/proc/PID/pagemap` at the peak, tells which stack last touched each resident page. In three runs:

| Holder | MiB | Now |
|---|---|---|
| Replies in step outboxes | 0 to 36 | Charged to the link and the node until they are sent. One that does not fit becomes `BUSY`, and votes go first. |
| Replies, and the copies that apply threads make of them | 31 to 38 | Looks take turns at their leader, after its gate, charged for the most that they could find. |
| The coordinator's receive buffers | 19 to 26 | A large reply has a frame of its own. A read is `INVALID` as soon as its values pass twice the limit. |

A read that had been refused also gave up its charge while its other groups were still at work. It now keeps that until they answer or are late.

The two reproductions now peak at about 106 and 142 MiB. A harder one has six nodes read 15 groups that one of them leads, for 20 s, beside one payer.
These are single runs, side by side on a crowded machine. The changes were not measured one by one.

| Each account is asked for | Leader's MiB, before and after | Reads that were not `BUSY` | Payments done | Payments `BUSY` |
|---|---|---|---|---|
| 15 values | 325, 106 | 0, 40 | 117, 603 | 15, 0 |
| One value | 86, 78 | 580, 818 | 335, 377 | 0, 0 |
| One scan | 82, 96 | 318, 255 | 944, 898 | 0, 0 |

Wrong guesses:

- The outboxes alone. They were empty at two of the three peaks.
- That looks of up to four keys need no turn. Those took the leader to 194 MiB.
- A queue without a bound. With it, 120 of 831 payments got `BUSY`, and none once it had one. Looks that wait hold credits for steps.
- Counting a scan as 1 MiB, with refusals after a wait of 0.5 s. Valid scans fell from 370 to 84 in 20 s. A scan finds at most 192 KiB.

Replies that take the main link, where no step link works, lose their charge as they enter it. Only that lane's 24 MiB for each peer bounds them. That case was not measured.

## Cost

A node runs at most 256 gets of such reads at once, or 85 scans, and as many again for groups that are late. Others wait their turn.
A leader runs as many for all nodes together, and 64 gets of those that ask a group for more than three. One that is overloaded answers `BUSY` sooner. A payment's step has a few more branches. No format changes.
Further transactions that move large values wait for those, or get `BUSY`: see [bug 535](535-large-transactions-livelock.md).
