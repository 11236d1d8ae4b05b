# 435. A proxy that repeats calls made a write that ran look refused

**Status:** fixed. The tests are `a_write_that_ran_is_not_called_refused_when_a_proxy_repeats_it`, `no_write_goes_on_a_stream_that_a_proxy_may_still_repeat`,
`every_client_marks_its_connections` and `nor_is_one_whose_refusal_came_through_a_proxy_between_nodes`.

**Found by:** reading, during the fix of [296](296-go-not-run-but-ran.md).

## How it showed

A scripted HTTP/2 proxy passed a write on, which ran. Two of three nodes died, and the proxy repeated the call at the third. That refused it as `NOT_LEADER`, and
all four clients said "not run". A node that forwards judged a refusal alike.

Behind HAProxy 2.6 with `retry-on`, Go called 25 writes that had run busy or not run, the first time that two nodes were killed. With the fix, all 125 that ran in four such rounds ended as unknown.

## Cause

A refusal speaks for one copy. Neither the client nor the node that refused could see that a proxy might have made another.

## Fix

Clients mark their HTTP/2 settings, which no such proxy passes on. Without the mark a refusal is `indirect`, and leaves the write in doubt. [Entry 152](../152-repeating-proxies.md) has the options.

The Rust client now sends nothing on a stream before the node's headers have come, as the Python client did.

## Cost

Behind a proxy that ends HTTP/2, a write that is refused until its deadline ends as unknown, and not as busy or not run. With such a proxy between nodes, so does a write without an id
that is forwarded to a node which no longer leads. A new link of the Rust client takes one more round trip. A node of 0.3.0 still refuses as it did.
