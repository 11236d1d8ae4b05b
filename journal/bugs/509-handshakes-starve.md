# 509. On a crowded machine, a node under TLS could not be connected to

**Status:** fixed. The test is `handshakes_get_an_even_share_of_a_crowded_core`, which checks the thread's niceness.

**Found by:** running `conformance::faults::the_same_holds_with_tls` at a load of 170 to 440 on 32 cores.

## How it showed

Of eight runs at once, four failed. In three a restarted node did not answer for 55 s, and in one a connection took over 2 s.

## Cause

Since [bug 73](73-handshake-flood.md), all handshakes of clients and peers have one thread, which got a sixth of another thread's share. In one node it had run for 0.3 s, and waited 27 s for a core.
A restart makes everyone connect at once, and whoever times out queues again.

## Fix

The thread gets an even share. It is still only one, and still displaces no other when it wakes.

Three runs with the fix and three without shared four cores with 40 busy loops. Those with it passed, and the others failed.

## Cost

Under a flood of hellos, the thread takes half of a core that it shares with a poller, where it took a seventh. What that does to quiet writes was not measured.
A handshake is still computed though its caller has hung up, so a machine that is several times as crowded should show the same.
