# 910. The `init` of 0.3 could not bootstrap nodes of 0.4

**Status:** fixed before the release. The test is `an_init_that_names_no_number_of_replicas_means_three`.

**Found by:** running the tests of 0.3.1's clients against 0.4. Every one failed while it started its cluster.

## How it showed

The command of 0.3.1, or a program with its Rust client's `Init`, was told that the node's `cluster.toml` "has other witnesses or `replicas`". Both had the same file.

## Cause

Version 0.4 added `replicas` to the request, and compared it with the node's file. An older caller leaves the field out, which protobuf reads as 0.

## Fix

A node takes 0 for the default, which is 3. So an older caller can still bootstrap only the kind of cluster that it knows of.
