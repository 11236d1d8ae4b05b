# 431. One node's hung disk stopped the feed

**Status:** fixed. The tests are `streams_at_every_node_get_round_a_disk_that_hangs` and `a_node_that_answers_polls_and_no_read_is_passed_over_for_a_while`.

**Found by:** an independent test of the clients, on 1925a8c0.

## How it showed

Reads of one node's state store hung, and every group served. A consumer on that node got 0 of 2,700 changes in 120 s, with no error. One on another node got 2,163.

## Cause

A stream's questions to its own node had no timeout. And it chose whom to read from by who answered polls, which need no disk. So it asked the hung node
again in every stride, and waited 5 s each time.

## Fix

A stream's own node has the same timeout as any other. A node that fails a read is passed over for 20 times as long as it kept the stream waiting, if another
holder answers. So a prompt refusal costs it next to nothing, and a hung disk takes about a twentieth of the stream's time.

## Cost

A consumer that is catching up still waits 5 s for a hung disk, once in 100 s. The groups of that read are then read through their leaders, which wakes them.
A disk that is slow, but answers within 5 s, is not passed over.
