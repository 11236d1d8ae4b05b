# 301. A limping node abdicates

**Status:** in use, in `replica/member/{election,roles,laggard}.rs`. [Failures at the peak](investigations/failures-at-the-peak.md) has the runs.

## The problem

[A node that limps](101-limping-nodes.md) handed its groups over one by one, about 250 at a time. Each took a review, a timer and a round trip on the very node that was slow.
With 5% loss it still led 49,000 of 80,000 groups after 35 s. [A starved one](investigations/sixty-machines-0.4.md) gave up 6,000 in 40 s, while its peers' resends made it slower still.

## The limit

The node has one bit to tell, and its heartbeat carries that already. So the least is the time to find the limp, which is about 5 s, and then the 1 s of [any failover](300-permits.md).

## The options

| Option | Turns and log writes on the slow node, for each group | Verdict |
|---|---|---|
| A wider window | 8 and 2 | Not built. It cures loss, but not a lack of CPU. |
| Messages that each offer a range of groups | 6 and 2 | Not built. They still cross the bad link, and the node must first look at each group. |
| It resigns each group, and tells its followers | 1 and 0, before the others can act | Kept, but only to bear the next out |
| Its followers take its heartbeat for a resignation of all | None before the others can act. Then 4 and 1, at its own pace. | Chosen |

Raft's safety never depends on whom a member believes to lead, so this changes only when members campaign.

## The rules

- A follower believes in a limping leader only if it has heard it lead since the limp began. So an abdication happens once. A group that only that node can lead elects it again, and keeps it.
- The leader resigns at its next turn, unless a request is in flight. It then hands over as before, so that the client gets an answer.
- A first campaign does not ask a limping voter, if the others are a majority.
- A limping follower gets a new leader's first append, and every resend, only with a [permit](300-permits.md). It gets them at once if the group cannot commit without it. Reviews send it no notices.

A node that is drained, stopping or has a slow disk still hands over, since it can do that quickly, and no client then sees an unknown outcome.

## One bad link

Loss between two nodes makes neither limp, and Raft commits on the other follower. But a payment's steps and announcements had one way only. Each node already knew which of its links was late.
Steps now go round that by a relay, as they do round a cut link, and a holder takes its neighbour on the best kind of link: near, then far, then late.

## What went wrong

- The first abdicating leaders campaigned again at once, by a plan that was left from their own elections. They won, and then had to hand over.
- Notices reached the limping node though appends did not, and each made it write its new term.
- A change of course in the simulator put a node of three out under 1% loss on all links. One clean link was too little to go by, since that is spared for 10 s about one time in fifty.
  With only two neighbours, a link now counts as late only if seven of its last hundred round trips were. By calculation that makes such a mistake about ten times as rare.

## What is left

Finding the limp takes 5 s, in which the node's groups are slow. It takes longer after a spell in which all links were bad, since those are remembered for 32 s.
