# 17. `keep-copy` succeeded while the bad copies stayed, or condemned all three

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

With one slow link, the two bad copies repaired each other. With a bad block in the named copy, the group served nothing. And the manual's way of reading the copies reached only two of them.

## Cause

The command sent two verdicts and left. It neither read the copy that it kept nor looked at the result, and a node took any verdict.

## Fix

A node condemns its copy only if another voter shows one that is neither condemned nor *doubted*, and it doubts its own before it asks. So verdicts that race leave one copy.
The command reads the kept copy in full, has all the others doubted, which stops them from being sent, and only then condemns them. It returns when all are equal at one index, and the kept one is unchanged.
It acts on the voters, a leaving one included, though that can be kept only [until its vote is being taken away](275-kept-copy-is-leaving.md). `quillmark export --group G --node N` reads any one copy.

## Test

`keep_copy_returns_only_when_every_copy_equals_the_one_that_was_named`, `keep_copy_refuses_a_copy_that_cannot_be_read`, `verdicts_on_all_three_copies_at_once_leave_one`

## Cost

The command takes as long as the repair and two readings. If it is interrupted, a doubted copy is sent to no replica for 30 s. `Admin.Condemn` may now refuse, and has new fields.

## Review

**It could fail after it had succeeded.** If the move that it released removed the kept copy before the last comparison, the command said that its node had no copy. One run of an existing test showed that.
It now compares the copies that remain. `keep_copy_succeeds_though_the_move_that_it_releases_removes_the_kept_copy_first` fails without that.

With two bad copies, a random node was killed during the command, in half of the rounds with its flushes held up. In twelve rounds it either succeeded, or failed and succeeded when repeated,
and after a restart of all nodes every copy equalled the kept one.
On a group under heavy load it ended within 2 s. It was not tried with a follower that also lags without bound.
