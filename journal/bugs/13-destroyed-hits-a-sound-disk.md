# 13. `cluster destroyed` destroyed a running disk, or when repeated the replacement

**Status:** fixed.

## How it showed

A node came back while the command waited at its question, and was destroyed. And the same command, given again while the node restarted on its new disk, destroyed that one.

## Cause

The command looked only before it asked. It then relied on the lowest node to refuse, which hears only its own peers. And it took whichever absent disk held replicas.

## Fix

The command looks again after the answer, tells that node or one of its peers first, and reports the nodes that did not agree. A node that is no peer refuses, unless the caller says that it has asked the peers (`is_checked`).
It demands `--disk` if the node has a destroyed disk already, or is down and has several. The commands that `status` offers name the disk.

## Test

`a_disk_that_returns_while_the_question_is_open_is_not_destroyed`, `declaring_a_disk_destroyed_again_spares_its_replacement` and `a_replacement_is_never_taken_for_the_disk_before_it`.

## Cost

The second disk that a node loses must be named. A node that hangs delays the command by one more timeout. A program that calls `Admin.Change` must ask a peer, or set `is_checked`.
