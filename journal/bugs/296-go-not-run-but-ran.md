# 296. Behind HAProxy, Go said "not run" of writes that had moved money

**Status:** fixed. The test is `TestTheRefusalOfACopyThatGRPCResentLeavesTheOutcomeUnknown`.

**Found by:** an independent test of the clients, on b7620627.

## How it showed

Nodes were killed behind HAProxy 2.6. Up to 16 writes in a run ended as `ErrNotRun`, and had run.

## Cause

HAProxy says that it did not process calls which it has passed on, and grpc-go then resends them, whatever its settings. The client took the second copy's refusal for both.

## Fix

Go counts the copies of each call, and a refusal after more than one is an unknown outcome. The Python client and the Java and Python examples turn resending off, as TypeScript did, and the guide tells plain callers to.

A proxy that is set to repeat calls by itself is [bug 435](435-a-proxy-that-repeats-calls.md).

## Cost

A write that gRPC resent harmlessly, and that is refused until its deadline, now ends as unknown.
