# 313. With slow syncs, the balance of an account that was being paid could not be read

**Status:** fixed. The test is `every_kind_of_request_to_a_hot_account_succeeds_at_any_pace`.

**Found by:** an independent check of clients' requests against the promises.

## How it showed

With syncs of 50 ms and 100 payments a second to a shop, every `get` and plain `add` of its balance got `BUSY`.

## Cause

The gate opened after 100 ms, whether or not the earlier intents had ended. An intent lasts for three commits.

## Fix

The gate stays shut until the requests that it was shut for have had their turn, and they wait within their own deadlines.
Both are cut short only in a group that has an intent which no coordinator is ending. [The design](../140-waiting-for-events.md) says how that is known.

## Cost

A strict read of a hot balance delays payments to it for as long as the earlier ones take to end. In the simulator the slowest payment took 45 ms and not 21 with syncs of 5 ms, 408 and not 153 with 50 ms, and 6.6 s and not 3.9 with 600 ms.
Where transactions take that long, a request may now wait for more than the second that quillmark.proto named.
