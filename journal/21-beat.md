# How often the poller goes round

**Status:** in use, and since [lanes](201-lanes.md) it follows the whole round. It replaces `--linger` and the log's fixed stagger of 450 µs.

## The problem

A packet, a wake-up or a sync costs about the same for one write as for ten. [Lingering](superseded/linger.md) saved two fifths of the packets between machines,
but it was a flag, and the log had a wait of its own on top of it. Now the log and the links send only when [the poller](06-poller.md) flushes them, and
the poller begins at most one round in each *beat*. It sleeps out the rest without polling, so that senders wake nobody. An idle node acts at once.

## Options

`calm` for 7 s on a quiet 32-core machine, one run each, with the switches of dca0714. The limit's p99 was 3.0 to 3.2 ms. These runs all suffered from
[stalls on huge pages](06-poller.md#a-wrong-guess-that-fewer-hand-offs-would-shorten-the-tail-by-themselves), so only the medians and the CPU say anything.

| The beat | p50 | p99 | µs of CPU a write |
|---|---|---|---|
| Three times the time spent on sockets, up to 600 µs; a sync's end cuts the rest short | 5.3, 5.1 | 23.6, 29.4 | 258, 245 |
| The same, and acknowledgements are sent at the start of a round | 4.8 | 16.9 | 247 |
| The same beat, and a plain sleep | 4.5 | 14.0 | 244 |
| 250 µs; a sync's end cuts the rest short | 3.9 | 31.5 | 248 |
| None | 3.2 | 10.5 | 261 |

A write waits for four rounds, so a long beat cost up to 2 ms, and it saved only 5% of the CPU. At this load the rounds are long enough to batch by themselves.

I expected most from beginning a round whenever a sync ends, since the acknowledgements then leave at once and the free lane takes the newest
entries (cc1f148). On the crowded machine it seemed to win 0.4 ms. On the quiet one it lost, and it needs a second wake-up in most rounds.

## The decision

The beat is twice the time that a round has lately spent writing to sockets, and at most 600 µs. So writing takes at most half of the poller's
time. On loopback at full load that is shorter than a round, and the poller hardly rests. Where a packet costs several times as much,
the beat grows with it. On [five virtual machines](investigations/five-machines.md) it did as well as no beat, and a fixed one of 1.2 ms added 3 ms.
