# 856. Python logs a traceback when a client is used after another's event loop has closed

**Status:** open.

**Found by:** a trial of the features for money, as a payments company would use them.

## How it showed

A program calls `asyncio.run` ten times, and each opens an `AsyncClient`, writes and closes it. `RuntimeError: Event loop is closed` was logged four times, and eight times with a `Client` open beside them. No call failed, and no answer was wrong. Whether 0.3.1 has it is not known.

## Cause

Probably `close` returns before gRPC has reported the end of the streams that it cancelled. gRPC has one queue of such events for the process, so the next loop reads them, and tries to hand them to the closed one.

## Fix

None yet. To avoid it, keep one event loop for the process.
