# 13. `cluster destroyed` destroyed a running disk, or when repeated the replacement

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

A node came back while the command waited at its question, and was destroyed. And the same command, given again while the node restarted on its new disk, destroyed that one.

## Cause

The command looked only before it asked. It then relied on the lowest node to refuse, which hears only its own peers. And it took whichever absent disk held replicas.

## Fix

The command looks again after the answer, tells that node or one of its peers first, and reports the nodes that did not agree. A node that is no peer refuses, unless the caller says that it has asked the peers (`is_checked`).
It demands `--disk` if the node has lost several, and is down or still has replicas on one of them. The commands that `status` offers name the disk.

## Test

`a_disk_that_returns_while_the_question_is_open_is_not_destroyed`, `declaring_a_disk_destroyed_again_spares_its_replacement` and `a_replacement_is_never_taken_for_the_disk_before_it`.

## Cost

The second disk that a node loses must be named, unless the node is running on another and has been rebuilt there. A node that hangs delays the command by one more timeout. A program that calls `Admin.Change` must ask a peer, or set `is_checked`.

## Review

The three reproductions held again. Two faults were found with real processes, and fixed. Each test failed first.

- A node that had restarted on its sound disk, and answered on its port, was still destroyed until its first sync had ended, even without `--disk`. `Inspection` now names the disk before there is a map
  (`a_disk_is_not_destroyed_while_its_node_answers_but_has_yet_to_be_heard`).
- `cluster destroyed 3 --yes` refused every second lost disk of a node, which left a program that passes no `--disk` with a provisional node for good. It now takes that disk if the node runs on another
  (`a_second_lost_disk_needs_no_name_once_its_node_runs_on_a_third`).

A third person showed that this let a repeat during a failed mount destroy the unmounted replacement, while one other node was down and its groups still needed it
(`a_repeat_during_a_failed_mount_spares_a_replacement_that_holds_replicas`, which failed first). The command now takes a second disk only if the newest map lists no replica on it. `Inspection` gained the map's version for that.

One case remains. Once every group has been rebuilt on the interim directory, the cluster's state is exactly that of a second loss, after the manual's `cluster wait`. A plain command then takes the unmounted disk, which no group
uses any more. Refusing that too would refuse every second loss.

While the node is down, its second loss cannot be told from a repeat during a restart, so that still needs `--disk`. A process that is paused, or is still opening its store, answers nobody, and the operator is believed.
