# 57. Both clients kept a node's old address if another node had taken it

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

Node 3 moved, and node 4 took its address. A quarter of the groups never served the running clients again.

## Cause

A link was kept by its node's id for as long as it stayed open, and node 4 kept it open.

## Fix

A link is closed when the map gives its node another address, and what it had sent stays in doubt. The Rust client opens the next only when the old one has reported its end, so that the two cannot be confused.

## Test

`a_client_follows_a_node_whose_old_address_another_has_taken`, with both clients.

## Cost

None.

## Review

A second reader ran both cases that showed it as they were first written, for Rust and for Python. They held. Nothing else was tried.

A later tester had two or three of five real nodes exchange their addresses, 14 times in a row, under one running Python client.
Each time it had written to all of its 60 accounts within 3 s of the cluster's being healthy. Each of 15,801 acknowledged writes ran once, and none ran that was reported as not run. The Rust client was not tried so.
