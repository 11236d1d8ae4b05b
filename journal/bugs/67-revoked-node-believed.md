# 67. A revoked node was still dialled and believed, and could crash every other node

**Status:** fixed.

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
