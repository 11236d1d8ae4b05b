# 143. Every consumer that keeps reading gets there

**Status:** in use.

## The problem

The feed guessed where it could have looked (bugs 326 and 330 to 336). It guessed how much a stride would hold, that a batch takes under 3 s, that a consumer without credit has stopped, and that a node which sends heartbeats is getting on.
One consumer had 40,040 of 120,120 changes after 800,000 lines. The options below were weighed by reasoning, and only the chosen ones were built.

## Steps of the watermark

History is stored by account, so a watermark rises only once every group has been read up to it.

| Option | Verdict |
|---|---|
| Let strides grow more slowly | Any growth can leap into a burst. |
| Hold a stride back until it is whole | With 90,000 groups that is 2.9 million changes. |
| Put each group's place in the cursor | A cursor has 64 bytes. |
| Halve a full stride, and read it again | Each halving sends another fill, and repeats changes though nothing failed. |
| **End a full stride at the earliest change that does not fit** | Chosen. A group that was read in part keeps the end of its last page, so nothing is sent twice. |

The fill is 128 changes at first, and then six times what the stream has sent, up to 8,000 and 64 for each group that is behind. Only changes of a single instant, and the news in leaders' memory, can exceed it.

## Places

| Option | Verdict |
|---|---|
| Drop a stream after a minute without credit | That was the rule. It dropped readers of 250 changes a second, and kept those that read nothing of a quiet ledger. |
| The clients close a stream that is not read | It does nothing for other clients. One whose batch takes over a minute would begin again for ever. |
| Consumers acknowledge batches | It needs a new call, which programs of 0.3.0 do not make. |
| The gateway's pool alone | Equals never give way, and 18 hung programs are equals. |
| **The pool, and turns of a minute on a full node** | Chosen. Nobody is judged, and only those that read come back. |

## Cut links

Ending a stream does not help when its node lacks one link, since the next node may lack another. So questions are relayed, through at most two nodes.
Ending every stream whose watermark stands still would repeat the sound groups' changes whenever one group is down. So a stream ends only if most of its nodes are silent too.

The relay is the feed's own, on the gateway's `Peers`. Other calls between nodes do not share it yet.
