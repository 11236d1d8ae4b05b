# 74. A backup's destination was not audited, was sent the node's token, and could crash it

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

An admin named a web server as the bucket. No line reached the audit log, the node sent its own session token there and passed the page back, and a false `Content-Length` ended it.
The audit log's line for a large move also lacked its nodes.

## Cause

`ReadGroups` checked the role and audited nothing. The node mixed its own credentials with the caller's endpoint, quoted the answer in its error, and set aside as much memory as that claimed.
A command was cut at 400 characters, whatever came after its list.

## Fix

The location, endpoint and backup are audited once for each caller, and so are refusals. A node's own credentials go only to its own endpoint, and are never mixed with a caller's (`backup/bucket.rs`).
The names of a bucket and a region cannot lead to another host. A node reads at most 1 MiB of any answer or plan, and none of an error's page. The audit log shortens lists and strings, and keeps the rest.

## Test

These fail at 7c70588: `a_destination_gets_no_secret_of_the_nodes_and_its_pages_do_not_reach_the_caller`, `a_destination_cannot_end_a_node_by_claiming_a_size`,
`a_destination_is_audited_once_and_without_its_keys`. `the_fields_after_a_long_list_or_string_are_kept` tests the shortening.

## Cost

If the command has no keys and names an endpoint that a node's environment does not, that node's share is relayed. The command reads no file of over 2 GiB, which is the index of a slice of about 2.5 TB.

## Review

A node was given about 70 hostile destinations: malformed endpoints, keys, regions, buckets and ids, an endpoint that hides another behind `@`, redirects in a loop, and false lengths and ranges.
None ended it, was sent its credentials, or had its page passed on. It held.
