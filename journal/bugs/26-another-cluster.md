# 26. Another cluster acknowledged a client's writes

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

A node of a second cluster took the address of a dead or retired node. Of 1,100 writes that the Python client reported as saved, 300 were in the other cluster, and the Rust client lost 15 of 60.
A Rust client that outlived a restore never learnt the new map, and was served by 36 groups of 60.

## Cause

Nothing that a client sent or received named the cluster.

## Fix

The map gives the cluster's name. Both clients keep the first that they see, and send it in the header `quillmark-cluster` of every call. So do a node's forwarding, its surveys and its scrubber.
A node refuses a call that names another cluster before reading it (`gateway/strangers.rs`), as `NOT_LEADER`, so the client tries another node. A node that has no cluster yet only describes itself to such calls.

A client that meets a stranger asks at every address that it knows. If only strangers answer, calls fail at once with `OtherCluster`, or as an unknown outcome if a copy is in doubt.
It does not adopt the new cluster, whose versions and request ids are not the old one's. Connecting fails if the seeds are of different clusters.

## Test

`no_write_is_acknowledged_by_another_cluster_at_a_dead_nodes_address` and `calls_say_so_when_only_another_cluster_answers`, each with both clients; `a_call_that_names_another_cluster_is_refused_unread`; `a_request_is_not_forwarded_to_another_cluster`.

## Cost

The API gains a field and a header. Clients must be restarted after a restore. Connecting takes 250 ms longer while a seed hangs, and fails while a seed belongs to another cluster.
Nodes of version 0.2 ignore the header, so a stranger of that version is not kept out.

## Review

A second reader broke it for commands that run for a while. When the cluster was replaced at its addresses, a running `cluster wait` said Done of the other cluster, and a `cluster destroyed` that stood at its question
had the other cluster record the disk. Both had connected again, or called an address without a name, as `cluster recover` did too. A command now keeps the first name that it sees (`cli/target.rs`), and one that follows a change ends with an error
if only another cluster answers. `a_running_command_does_not_pass_to_another_cluster` fails without that.

The clients held. Three Python clients made 17,570 calls while a blank node took a dead node's address and then joined another cluster, and their own nodes were paused three times for 7 s. No refused write ran, no acknowledged one was missing,
and the other cluster stayed empty. During a pause calls fail as `OtherCluster`, since only a stranger answers. They were served again 0.2 s after it at most.
