# 321. A group without a majority made sound groups refuse writes

**Status:** fixed. The test is `a_leader_frees_the_replies_of_the_clients_that_it_has_given_up_on`.

**Found by:** an independent test of stalls and slow links.

## How it showed

Another group of the same leader gave `BUSY` to every write with a large reply, for as long as the first was stopped.

## Cause

The leader gave up its clients, but their replies stayed in its drafts, and counted against the node's memory.

## Fix

A draft's replies are freed once no client waits for them.

## Cost

None that is known.
