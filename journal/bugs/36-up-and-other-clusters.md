# 36. `up` said Ready of another cluster, and could not start some directories again

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

A second `up`, on ports that were taken, printed Ready, and its directory was never bootstrapped afterwards. After `cluster retire`, `up` failed at every start. A second `up` on a running directory rewrote its `cluster.toml`.

## Cause

It took whatever answered on its ports for its own nodes, wrote its files before any node had a lock, and gave up if any node exited while starting.

## Fix

Before it writes anything, it locks the directory, claims its ports against other launchers, and checks that they are free. A node may exit at the start if the others say that it is retired, or has a destroyed disk. Any other exit still ends the command.

## Test

`up_changes_nothing_if_its_ports_or_its_directory_are_in_use` and `up_starts_a_directory_again_after_a_node_has_retired`.

## Cost

None.

## Review

The reproduction held again. `up` started again at once after it had been killed, and ended in 2 s with the node's own message when two of three logs were missing.
Its tests passed 12 times of 12 on a crowded machine, beside others that start processes. The one failure with a port in use was not seen again.
