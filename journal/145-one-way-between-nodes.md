# 145. One way for a node to call another

**Status:** in use.

## The problem

A node called other nodes' client ports through four pieces of code: for the feed, for `Now` and surveys, for copies and expiry, and for the beginning of history. Only the first had a relay (bug 326).
So in a ring of five, where every group served, there was no backup (bug 329), and one cut link broke listings (bug 432).

## The options

| Option | Why or why not |
|---|---|
| Give each message a field for relaying, as the feed had | That is eleven copies of one rule. |
| Send them as steps, on the peer port | Steps are addressed to groups and not to nodes. Large answers would delay votes, and nothing would work before `cluster upgrade`. |
| One method, whose relays each choose the next, as the feed's did | Each failure tries one more relay, so a call that is made only once fails while a route exists. |
| One method, whose caller finds the whole route (chosen) | A relay keeps nothing, and the last hop is the plain call, which 0.3.0 answers. |

The caller probes directly first. Then it searches breadth first among eight nodes, with probes and never with the call, so a call runs at most once. A route is kept for 5 s, and a failure for 1 s.
In a larger cluster each failure brings on the next eight, so a chain whose relays are never among the same eight is not found.

Forwarded requests and steps keep their own relays, since they look for a group's leader, whichever node that is. A request whose relay was no help follows these routes too (bug 403). So does `ReadGroups`, by a method of its own, since it is a stream (bug 402).

## Wrong guesses

Relaying seemed enough for listings. But a copy that is cut off from its leader is behind, and waited a second to catch up. It now refuses at once.

It seemed that a reader could always take another copy, and that some holder could always relay a request. In a ring neither is so.

A complaint seemed enough for a leader whose client port no node reaches. But one that clients reach goes on leading, so the feed needs the peer port too (bug 398).

## The test

`cli/tests/black_box/lasting.rs` crosses eleven operations with seven lasting faults, and asks each sound node. It found bugs 400 to 403.
A move is the exception: a node that cannot reach the metadata group's leader still gives `UNAVAILABLE`, for the reason of bug 223.
