# 635. A group whose reads timed out was counted as serving once it was idle

**Status:** fixed. The test is `a_group_whose_only_read_timed_out_is_not_taken_for_sound_once_it_is_idle`.

**Found by:** reading, in a search for the cause of two runs in which a group answered nobody.

## How it showed

In the simulator, a leader's questions reached no follower. One read timed out, and `status` went on calling the group sound for as long as nobody asked it again. After several such reads it said so for 5 s.

## Cause

A leader times only the work that is under way. A write's entry stays in the log after its client has left, but a round of reads was dropped with its last client.

## Fix

One such round stays as a probe, and asks the followers once a second until one answers (`replica/member/rounds.rs`). So the stall is reported after 2.5 s, and the leader gives way after 5 s, as for a write.

| What lost | Why |
|---|---|
| Count a group as unavailable for a while after any timeout | A caller with a deadline of a millisecond could fail `status`, and a group that is still stuck would pass once that while was over. |
| Have `status` read from the groups in doubt | It needs an account in each, and the health checks would need the same. |

`status` still takes those 2.5 s to notice, or longer on a node that is overloaded. It cannot know of a fault that no request has met.

## The two runs

Their records are lost, and neither was reproduced, so this is not known to be their cause. Reading found a likelier one, in the verifier.

- It takes 20 failed attempts with no answer between them for one outage, however far apart they were sent. It does not ask whether any was sent while `status` succeeded.
- In [the first run](../investigations/power-cuts-under-payments.md), the 10 s in which `status` succeeded lay between two power cuts, and the group was asked less than once a second. Retries during the cuts alone can make up 20 attempts.
- [The second](../checks/final-checks-0.3.1.md) had 35 attempts in 26 s, amid three kills of all nodes, so most may have met no running node.

The verifier's verdict is unchanged. Its message now gives the longest pause between attempts, which will tell the two causes apart.

## Cost

A leader stays awake until its probe has an answer.
