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

## Review

A tester read the fix with 655e1533, and ran nothing. It is right for `discard-shelved` and `--reinstate`, which send one order each. An order counts as turned away only if the node's own trailer says so, so a broken connection still exits 4.

Plain `keep-copy` sends several orders, and exits by its last error alone (`cli/src/cluster/keep_copy.rs`). So it can still exit 1 after it has changed something:

- It repeats a failed order for 10 s. If the node stores the verdict and dies before it answers, the repeats cannot connect, and the unknown outcome is forgotten.
- One node may refuse while another obeys, or the comparison may fail after the copies were condemned.

[The manual](../../docs/operating/deploy.md) promises that exit 1 has changed nothing only for writes. After any failure of `keep-copy`, look at `quillmark status --group`.

That became [bug 269](269-keep-copy-fails-midway.md), which is fixed.
