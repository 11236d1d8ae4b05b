# 216. An unreachable leader went on leading while its own scrubber called it

**Status:** fixed.

**Found by** a check of the promises, on real processes. It was a gap in the fix of [bug 198](198-leader-without-a-client-port.md).

## How it showed

A firewall closed a node's client port to all but that machine. With `--scrub-every 2s` and 40 groups, the 8 that it led took no write for 50 s. Nothing was lost.

## Cause

The scrubber reads the node's own copy through its own client port, and names the cluster. That counted as a call, which outweighs all complaints. One every 3 s was enough.

## Fix

`GetDigest`, `ExamineCopy`, `ReadMembership` and `Condemn`, which a node also asks of itself, no longer count (`gateway/strangers.rs`). A node that can be reached is still not deposed, since whoever complains also probes it.

## Test

`such_a_leader_hands_over_though_its_own_scrubber_reaches_it`, which fails without the fix. In the staging that showed it, all 40 groups served.

## Cost

If all that complained have restarted, another node's scrubber no longer has the node take its groups back. Any other call does. No format changed.

A node that has listed accounts keeps a client, which asks a random node for its status every 30 s. That counted too: [bug 235](235-lister-counts-as-a-caller.md).

## Review

A tester who did not write the fix read it, and reran the staging once on five real nodes. Checked from 10 s after the port was closed, all 40 groups served within 5.1 s, and the clients' record broke no promise.
The tester did not run its test, nor stage the case of a node that has listed accounts.
