# 144. The present

**Status:** replaced by [entry 149](149-one-interval.md), which keeps its excuses for unheard clocks. It had replaced [the rule for clocks](134-ledger-time.md#clocks) in entry 134.

## The problem

A node went by most of the clocks that it happened to hear. Two of five could so [move ledger time](bugs/380-a-minority-moves-ledger-time.md), one of two could [hold dates back](bugs/393-two-new-boots-misdate-writes.md),
and [one alone](bugs/381-sole-survivor-has-no-present.md) had no time. A leader dated writes whether or not it knew the time.

## The rule

A time is a node's *present* once most of the clocks that count have reached it, and are at most a minute beyond it. Failing that, the last present goes on by the monotonic clock. A leader without one refuses writes, and [gives way](bugs/456-leader-without-a-present.md) to a node that has one.

The clocks that count are the node's own and all its neighbours', but for those that it can do without:

| Left out | When |
|---|---|
| Those of fenced or destroyed disks | After 5 s in which no further clock was heard |
| All that are not heard, for a boot's first present | After the same 5 s, if some group could serve without them. Or at once, if neighbours that have kept a present all bear the time out. |
| All others | If their disks are destroyed, and the node keeps the metadata. Ledger time then follows its clock, but it dates no write. |

The second row rests on the rule for restarts. A restarted replica is silent until each other member has answered, been shut out or been excused. So nodes that restart behind a cut serve nothing, and need no present.

## Options

| Option | Verdict |
|---|---|
| Most clocks in earshot | The three bugs above. |
| Always wait for most of all neighbours | A group would refuse writes with a majority and right clocks. |
| Half of all, and those in earshot after 5 s or a minute (9bf094ad) | A cut of 70 s outlasted it. It took writes meanwhile, and seeds 200000172 and 200000210 dated them in 1970. |
| Believe a few clocks if they are near ledger time | An idle cluster's ledger time is old, and a clock that resumes after a power cut is nearest of all. Not built. |
| Let writes wait in the queue for a present | They would hold their credits for as long as two clocks differ. Not built. |
| **The rule above** | Chosen. |

## What no rule can do

Each of these nodes sees just what it would see if the other clocks were the wrong ones.

- Two nodes, or [two halves](bugs/455-half-the-clocks-stop-writes.md), that have just started, and are over a minute apart, refuse writes. Nearer than that they go by the earlier. One that is over a minute behind ledger time has no say, which is wrong only if ledger time was ahead already.
- Nodes that can serve a group, have just started, are wrong alike and hear no other clock are believed. So is a sole survivor.
- Too few that step ahead together keep their present, though the step may be right. If they step back together, they date writes by that, so that ledger time stands still.

A node hears only its neighbours. So clocks that are most of one neighbourhood are believed there, though they may be few in the cluster.

## Wrong guesses

- That one time is enough to try. What the first clocks agreed on can be later than any that most bear out.
- That two nodes behind a cut cannot be told from two that return first from an outage, so that one of the two cases must go wrong. They cannot, but neither pair may serve, so both can wait.
- That a node without a present could date writes by the latest time that it had heard. A new cluster has heard none.
- That too few clocks which go far back together should date no write. In seed 500000008 they were returning from a jump behind a cut, and a group with a majority and right clocks refused writes.
