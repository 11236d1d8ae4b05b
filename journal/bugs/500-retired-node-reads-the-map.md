# 500. A retired node's certificate can read the map until it is revoked

**Status:** open. The expected failure is `nor_does_it_learn_of_a_node_that_joins_later`.

**Found by:** a reading of the fix of bug [399](399-departed-node-was-believed.md).

## How it showed

A node that had retired and exited was started on an older disk, and stored the address of a node that had joined since. The map has addresses, disks and placement, and nothing of any account.

## Cause

The map is how a node learns that it has retired.

## What was tried

Nothing was built. A new note could tell a node that has given its last word to exit, in place of the map. But one that was retired in its absence, as a lost machine is,
must still fetch the map, since its word is that it has obeyed that. So the note would close only the lesser half, and would let one message from another cluster stop a new node. Revoking the certificate closes both.
