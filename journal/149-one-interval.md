# 149. One interval, and leases

**Status:** replaced by [entry 165](165-three-rules-of-time.md). It was the design of 0.3.1, and replaced [entry 144](144-the-present.md).

## The problem

The rule for the present tried a few candidate times, and counted votes for each. Ties, steps, a sole survivor and the probation each had a rule of their own, and those bred bugs: [455](bugs/455-half-the-clocks-stop-writes.md), [456](bugs/456-leader-without-a-present.md), and 467 to 472.
It counted [only neighbours](bugs/380-a-minority-moves-ledger-time.md). And `Now` [trusted the wall clock](bugs/382-now-passes-over-a-slow-leader.md) of a node that it could not reach.

## The rule

If most clocks are right, the true time lies between the latest time that most have reached and the earliest that most have not passed.
**The present goes on by the monotonic clock, and moves only as far as it must to stay in that interval.** It moves back at once, and ahead once the step has lasted a minute.
A boot takes a neighbour's present, or else the start of the interval, if that is at most a minute long.

A step ahead needs no probation if the node trusted that time within the last minute, if [its first clocks left it open](bugs/546-a-slow-clock-misdates-a-staggered-start.md), if the old time is far behind ledger time, or if every other node that shows the new time already dates writes by it.
Unheard clocks are excused as in entry 144, except those that the boot has found in dispute.

## Whose clocks

| Option | Verdict |
|---|---|
| A vote for each zone | It does nothing for a cluster without zones. Not built. |
| The metadata group's | Three wrong clocks would decide for any cluster. Not built. |
| Offsets passed on in heartbeats | Each heartbeat would grow with the cluster, and the error with each hop. Not built. |
| **Ask beyond the neighbours, while some clock differs from the present** | Chosen. It costs nothing while clocks agree, and otherwise up to 64 questions twice a second from each node. |

With more nodes than that it is a sample, in which each zone has its share. So one zone of three cannot be most of it, but a scattered minority near a half can.

## `Now`

| Option | Verdict |
|---|---|
| Wait until the silent node's wall clock has passed the time | It fails if that goes back, or ledger time is ahead. It stays for cluster version 9. |
| Followers refuse an entry that is dated too early | It is in the leader's log already, and commits if that is elected again. Not built. |
| Always wait 2 s for a silent node | Every cut would take that long while a node is down. Not built. |
| **Heartbeats carry ledger time and grant leases** | Chosen. A quiet write reads one atomic, or a read lock while a neighbour is down. |

On three real nodes, the first `Now` after a kill took 2.03 s, and the next ones 0.01 s at most.

## What no rule can do

**Tell a correction from a jump** ([bug 422](bugs/422-a-step-ahead-expires-new-history.md)). In run A all nodes restart at once with right clocks. Ten seconds later all clocks, the clients' too, jump an hour ahead, and 30 s after that they return.
In run B all are off for an hour, their clocks resume where they stopped, and ten seconds later they are set right. Until A's clocks return, every disk, clock and message is the same in both. A write in that time gets one of three answers:

1. The earlier date. That is wrong in B, for a minute.
2. The later date. Ledger time never falls, so in A every write is then misdated for an hour, or a year if the jump was a year.
3. None. Then every jump stops all writes for as long as it lasts, and every correction of over a second stops them for a minute.

So no rule both dates rightly and takes writes through a jump, as 0.3.0 does and the tests of [bug 107](bugs/107-jump-returns.md) demand. The first does the least harm.
The same two runs, with one node, show that a sole survivor must either follow a lasting jump or ignore a lasting correction.

**Notice a freeze.** A machine that was stopped together with its monotonic clock wakes in the state that it had, and dates a waiting write as it would have before.
To prevent that, every write would need a round trip before it got its date, or `Now` would have to wait until each idle group had replaced its leader.

**Choose between halves** that have just started over a minute apart. They refuse writes, and `status` now says so.

## The simulator

Seeds from 170 million set the clocks of a zone, a half or a neighbourhood wrong during a storm of 90 s, beside absences, cuts and restarts.
Their oracle excuses a date only if most of the clocks that counted have allowed it, and none that is before a time from `Now`. The old rule fails the third of those seeds.

## Wrong guesses

- That a boot may go by those that it hears once its roll call is over. In seed 170000199 a cut between two disputing halves gave the wrong one a present at once. The first cure overlooked that one half can fence the other.
- That a lease must still run when a write is dated. That [stopped all writes behind slow links](bugs/548-slow-links-give-no-lease.md).
- That the stall of expiry would show in the simulator. That ended every round as partial, so its retries hid it.
- That the median would cure three different clocks. It dated writes, but each node still judged deadlines by its own.
