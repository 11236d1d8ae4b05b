# A follower sends the snapshot

**Status:** in use.

## The problem

A node that is being emptied leads a third of the groups that leave it, so it read and sent twice as many copies as any other. In a wave of 2,000 empty groups its snapshot
threads took 432 ms. Its pacer also set the length of the whole wave. And a leader with a damaged copy could supply nobody.

## The rule

[Whoever takes a copy proves it](49-copies.md), so any voter's will do. The leader ranks the voters that are present and caught up: first those under no stress, then the busy, and last those that are
leaving or unwilling to lead. Of equals it takes itself, which needs no message. It knows only of its own node that it is busy, by its hot groups.

A follower sends once it has stored what the leader had committed, and the receiver acknowledges to the leader. A sender that fails is passed over until every other has failed too.

| Question | Choice | What lost, and why |
|---|---|---|
| Who chooses? | The leader | The receiver. One without a copy knows no membership, and could not tell who has caught up. |
| Why not hand the lead over first? | It is handed over once, as before | Two elections for each such move, and two redirects for its clients. |
| How is a lost order found? | It is repeated after 2 s, and then less and less often. Three repeats without an answer give the sender up. | A timeout on the transfer, which for a large group takes many minutes. |
| A transfer that breaks off | Its sender earns three more tries for getting further, and one for each inquiry that found it at work, up to eight | Going on to the next at once. Only the same sender can resume, so a link that breaks every minute would never carry a large group. |
| A group that is not adopted | Only its leader sends | The receiver cannot prove it, and only the leader can hold the vote. |
| A receiver with a full disk; the metadata group | Only the leader sends | The first would refuse one sender after the other, and the second is small. |

**A leader orders a follower only once it has committed an entry of its own term.** The receiver acknowledges the copy as part of that leader's log, and the copy is frozen some time after the order.
A later leader could by then have committed entries of an earlier term in the place of this one's. That is by reasoning: no test stages it.

The receiver refuses a copy if the map has dropped either its sender or the leader that ordered it.

## What it gains by itself

One run of each, with five nodes on a crowded machine. The emptied node's snapshot threads took 1 ms in place of 432. A move of a leader takes one more message and up to two more turns.

## What went wrong

- Any transfer that broke off at first earned its sender 20 s. A staged test found a newcomer waiting that long for a sender that was cut off after half a second.
- `has_hot_work` was true in a node's first second, so every leader thought itself busy. It also stayed true for a second after a burst. A damaged leader then had a follower send, so that nothing exposed its
  copy before the scrubber did, and two tests in `spread.rs` failed. A node is now busy only for 50 ms after hot work. A leader that is really spared still learns of its damage that much later.
- **Seed 800205366 was not what it seemed.** [It was taken](48-simulated-damage.md) for a leader that makes way and wins again, which followers that send were to cure. They cannot, since that leader does not reach the sound follower.
  Nor did it ever make way. Its copy stopped and resumed 42 times, and each time it resigned, won at once, and lost the count of failures by which it would have made way.
  A leader whose copy resumes now keeps the lead.

## What is left

- A leader that is cut off from a sender may have another send while the first still does. The receiver keeps the later stream.
- A stressed node that sends nothing no longer slows the wave by its own governor. The others' governors go by their own quiet writes.
- In seed 800257328 two copies are stopped for good, and only the one that does not lead has the entry that the sound laggard lacks. No snapshot can cure that.
