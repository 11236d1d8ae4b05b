# 153. A retired node's relay could give a valid client `DENIED`

**Status:** fixed.

**Found by:** a tester of the clients, by reading.

## How it showed

It was not seen in a cluster. With TLS, a node that has retired and not yet exited may [relay](88-leader-out-of-reach.md) a client's request. It was refused as `DENIED`, which tells the client not to try again.

## Cause

The refusal was softened to `NOT_LEADER` for forwarded calls, but relays have a header of their own.

## Fix

Both are refused as `NOT_LEADER` (`gateway/strangers.rs`).

## Test

`what_a_retired_node_passes_on_is_refused_so_that_its_client_tries_another` fails without the fix.

## Cost

None.

## Review

The change was read, and no fault was found. The header only changes the reason for a refusal, so a retired node gains nothing by sending it. It was not tried on real nodes.

A later tester retired one of five real nodes with TLS while its peer links were cut, so that it ran on unaware for 25 s, and then retired another in the usual way.
Meanwhile about 3,000 relays through them were refused as `NOT_LEADER`, and plain calls and listings as `UNAVAILABLE`. None got `DENIED`.
