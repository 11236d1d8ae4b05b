# 822. On a node that is short of cores, requests wait behind a backlog of reviews

**Status:** fixed. The test is `reviews_only_trickle_while_the_workers_are_behind`.

**Found by:** a restart of all nodes on a crowded machine. Elections stopped for seconds at a time, and links were hung up because appends got no answer.

## Cause

This is priority inversion. A review is mail that can wait, so its group joins the queue of the workers that get a sixth as much of a shared core. A group is queued only once, so a request or an append
that comes later waits there with it. The sweep posted 50,000 reviews a second whether or not those workers kept up, so on a starved node most groups could be in that queue at once.
It may also be why [starved nodes collapsed](../investigations/sixty-machines-0.4.md) as soon as they were found to limp, which begins a sweep of all their groups. That was not tested.

## Fix

The sweep waits while more than 512 groups are in that queue. So few groups are held up at a time, and not for long. Taking a group out of the queue for prompt mail would cure the rest, but every group is then no longer queued once only.

Three full nodes were restarted at a load average of about 140 on 32 cores, once each way. Some 15 s after the first election they led 83,000 of 240,000 groups before the fix, with stops of 4 to 6 s on each node. After it they led 180,000, with none.
