# A governor that measures the calm

**Status:** in use (61ffe7b). It replaces [the first governor](05-heavy-work.md#a-governor).

**The problem.** Heavy work was cut whenever over 1% of quiet requests spent 7 ms in the node. On a slow host they do so anyway, and hot groups
and moves were starved for nothing. On a slow network, 7 ms inside the node is already too much.

**The choice.** The target is 7 ms less the clients' round trip, which the kernel measured in each handshake. While quiet p99 is above it, the share falls.
If it reaches its least, heavy work is held to 15% for 0.7 s, and the p99 that remains is the *calm*. For the next 30 s, heavy work gets whatever adds no more than a
quarter to that. A calm that was measured in a bad spell is dropped as soon as requests are twice as fast.

A slow host was made by adding 5 ms to each sync. One run each of `hot`, on a crowded machine:

| Governor | Each hot group, writes/s | Quiet p99, ms |
|---|---|---|
| Fixed 7 ms | 3,440 | 10.8 |
| **Against the calm** | 12,470 | 11.1 |

The second node also had a newer store and write path. In the unit tests' model of a host, harmless work keeps over 93% of its share at a calm of 15 ms, and
harmful work is held just short of the harm at calms of 3 and 15 ms. The round trip's part has not been run on a slow network.

The least share rose from 30% to 42%, so that each of five hot groups keeps about 5,000 writes/s on average. One stall now costs nothing.

**A mistake.** At first the calm was measured at the least share, and the table is of that version. On five machines of 8 cores it left hot groups
their whole share while quiet p99 was 19 to 25 ms in the wave, against 12 to 16 in the calm. A likely reason is that the harm done at the least share had passed for the host's own.
In the model, work that harms at any share kept 63% that way, and now keeps under 50%. The cure has not been run on those machines.

**Stricter, for the sake of the promise** (adafbea). On five machines that version still left hot groups three quarters of their share, at a quiet p99 of 15 to 25 ms. Holding them to a
fifth by hand gave 9.6 to 12.5. It compared a typical reading with a bad calm one, so it tolerated well over the quarter that was meant. It now compares like with like, tolerates 15%, and can go down to
a fifth. On a host that has lately missed its target, a hot spot also starts at 42%. The price is paid on a slow host: in the model, harmless work is now sure of only 80% of its share, and the test says so.

**Snapshots have a rule of their own** (4fdeab1). With empty groups the wave's p99 was 4.5 ms, and with 420 MB to copy it was 8.1, because those went in little over a second.
No client waits for a move, so snapshots start at 35% of their bandwidth, and gain only while p99 stays within a quarter of what it was before them. The wave then took 4.8 s in place of 2.6, at 5.7 and 6.0 ms.

**Judging by the p99 from before any hot group** (1844e69, removed in c330c28). In the wave of `storm-full`, hot groups kept three quarters of their share at a p99 of 11.4 ms. I guessed that the short pause
had mistaken their harm for the host's. With this rule they fell to a fifth, and the wave's p99 was 24.8 ms, with one stall of 190. That is one run of each, and other work may have disturbed the second.
But its typical seconds were no better either, so the hot groups seem not to be the main cause. They proved to be [one cause of several](46-sharing-the-disk.md), and half of the rule
returned in 6b76cd9: it governs only the share above 55%, so that a hot group keeps about 5,000 writes/s.

**No excuse where the promise is only just kept.** On separate machines a node misses the target with no hot group at all, but keeps the promise, and a seventh more is enough to break it.
So if the p99 from before any group was hot lies within 3 ms above the target, the target stands, and hot groups fall towards a fifth. Switching the share each second within a run showed what that is worth:
a p99 of 8.5 ms at a fifth, against 9.1 at a half ([those runs](data/five-machines-switches.csv)). Of [eight alternating storms](data/five-machines-governor.csv), hosts or an overloaded load machine spoiled five.
In the other three, the worst window was 8.7 ms with the rule, and 9.7 twice without it. The price is about 20,000 hot writes a second in place of 40,000 to 60,000. A node that meets its target is not affected, nor is one that cannot keep the promise.

**An earlier slow start for moves** (2303885, removed in a1cedbc). A wave of 2,000 moves is over in about 3 s, which is little time for the governor to act in, and 10 are allowed.
So the first thousand snapshots of a run were made to take 5 ms each. On 16 crowded cores the wave then took 4.8 and 6.6 s, with quiet p99 at 7.3 and 34 ms.
Without it, it took 3.6 and 2.6 s, at 13 and 8.5 ms. An earlier trial had given 22 ms, against 39 and 32. The noise was larger than any gain.

**Considered, and not built.**

| Option | Why not |
|---|---|
| Take the calm from times without hot groups | On a node at full load there are none, and compaction and snapshots are heavy work too. |
| Take the least p99 ever seen, as LEDBAT takes delay | An idle node's p99 is lower than a calm one's, so every load would look like harm. |
| Have clients report their latency | A plain client does not, and a slow client would throttle everyone. |
| TCP's running estimate of the round trip | It includes the client's delayed acknowledgements. |
| Have followers report their distress | It needs a field in heartbeats, and a calm for each follower. |

The last is a real gap. A leader's quiet groups share its hot groups' followers, so it notices when both are slow. But one slow follower is hidden
by the majority, and that follower's own quiet groups can suffer from hot groups that it cannot slow.
