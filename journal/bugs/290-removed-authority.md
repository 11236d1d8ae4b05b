# 290. An open connection kept its rights after its authority was removed

**Status:** fixed. The tests are `the_connections_of_a_removed_authority_end` and `a_call_ends_when_the_node_that_answers_retires_is_revoked_or_loses_its_authority`.

**Found by:** an independent comparison of the code with its libraries.

## How it showed

After the three rounds that replace an authority, a connection with the old admin's certificate still wrote, and expired history.

## Cause

The TLS library checks a chain only in the handshake. What watched an open connection knew only of expiry and revocation.

## Fix

`Trust::objection` is the one rule for new and open connections, on both ports and in both directions. It is asked again after each reload. See [138](../138-who-may-call.md).

## Cost

The last round of a replacement closes the nodes' links once. Each connection keeps its peer's certificate in memory, and a node that has dropped an authority checks each later chain up to four times.
