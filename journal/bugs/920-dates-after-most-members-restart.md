# 920. Dates went wrong when most nodes restarted during a jump of the clocks

**Status:** the promise was too strong, and has been corrected. The node is unchanged.

**Found by:** [the independent check of 0.4](../checks/independent-check-0.4.md).

## How it showed

All five clocks jumped 20 s ahead. Four nodes were restarted while the fifth was paused for 4 s, and the clocks then returned. Writes were dated up to 20 s ahead.
The guarantees asked for right clocks only "when the whole cluster starts", and here one node had kept running. Order, balances and cuts stayed right.

    unshare --net .venv/bin/python journal/checks/independent/episode.py PROGRAM FOLDER clocks --faults most_restart_unheard --seconds 20
    .venv/bin/python journal/checks/independent/check.py FOLDER

With the fifth node running, dates stayed right in all of 19 tries, 10 of them with jumps ahead of 20 s or more. The others inherited its clock before they had heard one another. Nothing enforces that order.

## Cause

A node that has no cluster clock to inherit reads the wall clocks of the metadata group's members, as soon as it hears most of them.

## Why the node stays as it is

The restarted nodes cannot tell a paused node from a dead one. To wait for it would stop all writes after a power cut from which one machine does not return.
So the guarantee now asks for right clocks whenever most of the metadata group's members have just started. With fewer, any majority has a member whose clock is inherited.
