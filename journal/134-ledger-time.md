# Who may move ledger time

**Status:** in every node. None of it waits for a cluster version: links, notes, entries and stored values are as they were, and `GetHorizon` has three more optional fields.

## The problem

Ledger time never falls, and every node hears every other's. So one wrong value anywhere is for good. It came from [a clock](bugs/281-one-clock-moves-ledger-time.md),
[a caller](bugs/282-one-number-ends-ledger-time.md) and [the node's own ceiling](bugs/286-restart-turns-time-back.md). Yet a cluster that is already a year ahead must work.

## Clocks

[Entry 144](144-the-present.md) replaces this rule.

| Option | Verdict |
|---|---|
| Ignore the clock while `is_doubtful` | It misses a step while cut off, which passes its probation after 60 s. Time also stands still while two nodes disagree, and a write that is dated too early expires too early. |
| Follow only a majority of all neighbours | Two nodes of five can serve a group, and its time would stand still with right clocks. Expiry uses this rule, since it can wait. |
| Refuse writes while in doubt | One wrong clock would stop a cluster that has a node down. |
| **The latest time that most clocks in earshot have reached, and at least two** | Chosen. Of two clocks that is the earlier. It needs no agreement, and works over slow links, where a clock gets up to 3 s of doubt. |

The earlier of two may be the wrong one, as after a dead battery. So if two newly started nodes have disagreed for 2 s, a clock that is over a minute behind ledger time has no say.
Two cases are left, in which two nodes cannot know better:

- Ledger time is already far ahead, only two newly started nodes run, and one clock is further ahead still. It moves ledger time.
- One of those two clocks is behind, but by less than the cluster was idle. Writes are dated by it.

## Callers

| Option | Verdict |
|---|---|
| A margin beyond ledger time | Calls add up: 1 s at 10,000 calls a second is a year in an hour. |
| A margin beyond the time of day | It breaks the feed and `Now` in a cluster that is ahead. |
| Ledger time in heartbeats | It needs a new cluster version, and reaches only neighbours. |
| A whole `Now` first | It needs every group, and `Revive` comes when some are lost. |
| **That second margin, and else ask the others** | Chosen. A node believes those whom it calls. |

In a cluster that is ahead nearly every poll is a few nanoseconds beyond its receiver, and each would cost a round of calls. So callers may also add 1 ms in each second, which is a million writes.

## The ceiling

A shorter lead would only narrow the window, and cost more syncs. A boot waits instead, for a second at most.

## A majority amid a move

The map does not say how far a move has got, so [the rule](bugs/325-no-cut-amid-a-move.md) must meet every set of voters that it allows. Counting only the wanted replicas, or only the old ones, is wrong.
That leaves a group which serves while its newcomer and a voter that stays are both down. Only its replicas know that the newcomer has no vote, so they are asked.

## Wrong guesses

- That trying every subset of the nodes tests that rule. Some other group nearly always refused first, and a planted bug went unseen. Each group is now judged by itself.
- That a node which has heard no clock gives out nothing. In seed 250000053 `Now` gave 2, in a new cluster's first milliseconds. It now tries again.
  That was first blamed on a write, but a leader takes none until it hears a majority, and with it their clocks.
- That both of two nodes would keep the true time beside a clock that is behind. The one with that clock still goes by it, and only hears the other's times.
