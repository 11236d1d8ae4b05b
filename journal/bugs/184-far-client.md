# 184. A Python client on another continent connected, and never ran a request

**Status:** fixed.

**Found by** a tester of the clients, on real processes.

## How it showed

With TLS and a round trip of 250 ms, or 420 ms without, every call ended as `NotRun`, whatever its timeout. There was no fault, and no answer was wrong.

## Cause

A new link had to pass a probe within 1 s, and that second included making the connection: four round trips in all. A failed probe ended the link, and the next began from nothing.

The searches for a newer map had the same shape. The Rust client gave a node 1 s to connect and answer, and 1 s for the map's first page. The Python client's routine look around gave it 1 s.

## Fix

The Python client waits up to 4 s for the connection, and only then probes. If the one node that a client asks for the map takes over 1 s, all are asked, and have the client's whole timeout, as at its start.
So has each node in the Python client's look around. The first page of a map has 5 s, like the others.

## Test

`it_is_served_though_a_connection_takes_over_a_second_to_make` for Python, and `a_map_is_refreshed_though_a_greeting_takes_over_a_second` for Rust. Each fails without the fix.
The reproduction passes with TLS at 250 and 700 ms, and without it at 420 ms, before and after a rolling restart.

## Cost

After a cut, the Python client may return to a node up to about 2 s later, since TCP spaces out its attempts to connect. It leaves a silent node as soon as before.
While no node answers, one search for the map lasts as long as the client's timeout. Round trips of over about 1 s are still too long to connect with TLS. No format changed.

## Review

A tester who did not write the fix delayed the packets of a Python client: by round trips of 250 and 700 ms with TLS, and 420 ms without. That of 670c927 completed no write. This one completed all 836, each once and within 5 s,
while one node was paused and another killed. Bug 185's review has both clients under changing delays.
