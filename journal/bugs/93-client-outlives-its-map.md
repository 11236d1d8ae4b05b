# 93. A client that met no setback never learnt of new nodes

**Status:** fixed.

**Found by:** the review of commit 7c70588, as a suspect. A developer then reproduced it.

## How it showed

The other nodes got new addresses while a client was idle, or used only one leader. When that one died, the client knew no address that worked.

## Cause

The clients fetched the map only after a setback.

## Fix

Every 30 s each client also asks a node unprompted. The Rust client fetches the map if it is newer. The Python client takes only the addresses, for its next search.

## Test

`a_client_that_meets_no_setback_still_learns_of_new_nodes`, and `an_idle_client_outlives_every_address_that_it_first_knew` for Python.

## Cost

One connection and one small call for each client, every 30 s. A client still needs a seed that works if every address changes within that time.

## Review

It was only read, and its tests were run with the fix. The routine search names the cluster, as the others do, and ends with the client. Nothing was found.
