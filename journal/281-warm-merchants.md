# 281. Payments to merchants who are only warm

## The problem

`bench market` broke the quiet promise with the cores 83% busy, at 700 to 780 µs a request. Its profile is flat: no function of ours has 2%. What it pays for is log entries, at 13 to 15 turns a request where a plain write takes 7.

A payment went under [standing prepares](210-standing-prepares.md) only if every payee had one, which takes 80 credits a second and node. By the scenario's skew, one or two of its 1,000 merchants get that many.
So four payments in five took the ordinary path with all their legs. Each cost two entries of the payer, two of the merchant, and two steps in the fee account's group.
The fee account so always had intents, and every strict read of it had to hold all payments back.

## The options

| Design | Entries for a payment | Why, or why not |
|---|---|---|
| As it was | About 3.9, and two steps for the fee | |
| A lower threshold, with slower deposits | About 3.5 | 44% of the payments go to merchants who get under three a second from any node. A prepare for each would deposit more often than it is paid. |
| One prepare for each merchant, held by its own leader and lent to the payers' nodes | About 1.4 | It is the cheapest, and has one round. But a prepare whose holder and neighbour both fail needs a sweep of all groups, and a restart of the cluster would begin a thousand of those. It needs sweeps that are shared first. |
| The merchant and the payer vote at once, with the fee under its prepare | About 3.5 | It keeps one round, but saves no entry, and cores are what is short. |
| **The merchant votes first, and the payer's one entry decides** | About 3.1 | Built. |
| And the merchant's `Resolve` shares its next entry | About 2.5 | Built in 7281a153, and removed. See below. |

The counts are worked out from the scenario's rates. They include the entries that forget decisions, and leave out prunes.

## The decision

It is the last-agent optimisation of two-phase commit, which a busy node already used, joined to the outbox. The payees that have no prepare vote. The payer's entry then checks its legs, commits, keeps the decision for
those that have voted, and keeps the other credits in its outbox. Nothing new is recovered: intents end by inquiry, and credits are collected from history.
If that entry has no effect, because a prepare has ended or a lock is in the way, the same attempt asks the remaining groups to vote.

A group that is seldom free of intents was searched four times a second. Its head now tells the manager of its oldest vote, and a search is made only if that is old.

## What was removed

A commit's `Resolve` waited up to 100 ms for its group's next step, if that group had been asked for three votes in the last second or two. Any request that met the intent ended the wait.
It saved about 3% of the CPU. But changes that settle in one entry share a page of history, and history expires by whole pages. So an operator's `history expire --through` left changes
of accounts that were paid only a few times a second, and `what_has_expired_is_too_old_for_a_cut_and_stays_so_after_a_restore` failed. It also delayed the feed, and each read of such a merchant.

## What each gained

These are single runs of the market's first window, in one release build on 32 cores with switches. The limit's p99 was 2.6 to 2.7 ms. All rows have [the pause](280-pause-for-reads.md).

| | Stolen, % | Turns, µs a request | Cores idle, % | Quiet p99 | A payment's p50, p99 | Fee balance's p99 | A transfer's p99 |
|---|---|---|---|---|---|---|---|
| Neither | 0.1 | 13.5, 719 | 20 | 19.2 | 13.9, 68 | 279 | 25 |
| The fee under its prepare | 0.1 | 12.0, 665 | 25 | 9.5 | 13.4, 24 | 77 | 12.4 |
| And the shared `Resolve` | 1.3 | 11.0, 642 | 27 | 10.0 | 14.2, 33 | 72 | 13.4 |
| The same, in a whole run | 0.7 | 10.9, 645 | 26 | 8.3 | 13.2, 23 | 58 | 11.8 |

The first change is the gain. The second saves a turn a request, but no latency that these runs could show.
CPU fell by less than the entries did, since lanes that have less to do go round more often.

Such a payment takes two rounds and the neighbour's answer, so it cannot meet an aim of 10 ms. Only the lent prepare could.
