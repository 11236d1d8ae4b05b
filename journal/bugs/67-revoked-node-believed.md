# 67. A revoked node was still dialled and believed, and could crash every other node

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

While a revoked node ran, `/healthz` on the others repeated its view that no group could serve. Whoever had its key could end them all with one malformed status. Neither client looked at revocations.

## Cause

Only the two ports and the peer links consulted the list. Channels to a client port checked the authority alone. And tonic panics on a `grpc-status-details-bin` that is not base64.

## Fix

Every gRPC channel is made by `proto/credentials.rs`. The credentials of a node or a command check the list in each handshake, and a node drops its channels when it reloads.
The details of a status are removed before tonic sees them (`proto/details.rs`). The Python client, whose gRPC shows no certificate, fetches and judges it first, and then has its channel trust that one alone.

## Test

`a_revoked_node_is_not_called_again`, `no_status_that_a_server_sends_ends_its_caller`, `both_clients_refuse_a_node_that_their_list_revokes`

## Cost

The Rust client's `Options::tls` is now a `Credentials`, and `Identity::tonic_client_config` is `Identity::credentials`. A Python client that has a list makes two handshakes for each connection. Clients read the list only when they start.

## Review

A second reader renewed and revoked every node's certificate under a running Python client that had a list, and then restarted the nodes. No call failed. A revoked node's [other signature](66-revoked-under-another-signature.md#review) was refused.

The fix had brought back part of [bug 55](55-python-and-a-paused-node.md). A link did not watch its node while it fetched the certificate, so a paused node got requests for 5 s, and 5 calls of 30 were lost where it had been 1.
It is now doubted after the usual 250 ms. `it_goes_round_a_node_that_is_paused_while_its_certificate_is_fetched` fails without that.
