# 367. `recover` took a failed call for a failed proof

**Status:** fixed. The test is `a_call_that_fails_does_not_pass_for_a_proof_that_fails`.

**Found by:** an independent test of the operator's tools.

## How it showed

Its connections were reset for one second while it proved the revived copies. It exited 1, and said that 5,975 sound groups may hold wrong values.

## Cause

Any failed call counted as a failed proof, with no second try. It also opened a connection for each proof, and 80,000 groups took 22,026 of a machine's 28,232 ports.

## Fix

It asks again until a node has failed for 90 s. Copies that it then cannot check, or that have moved, are listed apart from those that are damaged. All proofs on a node share one connection.

## Cost

A survivor that dies during the proofs holds the command up for 90 s.
