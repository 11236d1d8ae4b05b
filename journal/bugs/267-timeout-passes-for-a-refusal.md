# 267. `discard-shelved` and `keep-copy` exited 1 when they might still take effect

**Status:** fixed.

**Found by:** a tester of the operator's tools.

## How it showed

By reading. If the node did not answer in time, these commands exited 1, as for a refusal, though it might yet obey. `discard-shelved` then showed it with a paused node.

## Cause

They sent their changes with `Target::ask`, which is meant for questions.

## Fix

They use `Target::order` (`cli/src/target.rs`). Once the call is sent, any failure but a refusal exits 4. That covers `discard-shelved`, `--reinstate` and the calls with which `keep-copy` condemns a copy.

The first draft also exited 4 when another node had taken the address, and turned the call away unread. Its second reader found that. Such a call still exits 1.

## Test

`an_order_that_a_paused_node_may_yet_obey_does_not_pass_for_a_refusal` stages `discard-shelved` on real nodes, and fails without the fix. No test stages it for `keep-copy`.
`a_change_that_was_sent_has_an_unknown_outcome_unless_it_was_refused` checks the codes.

## Cost

A script sees 4 where it saw 1.
