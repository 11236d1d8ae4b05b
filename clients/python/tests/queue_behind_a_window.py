"""Calls that queue behind a window for longer than their timeout are done or `Busy`."""

import asyncio
import math
from collections import Counter

from scripted_node import cluster, start

from quillmark import AsyncClient, Error, link
from quillmark import quillmark_pb2 as wire

WINDOW, SECONDS_EACH, TIMEOUT, CALLS = 10, 0.02, 8, 800
# A stall of the machine must not let the window lapse: unlike a node, this server refuses nothing.
link.WINDOW_SECONDS = math.inf


async def serve_slowly(batches, context):
    await context.send_initial_metadata(())
    async for batch in batches:
        for request in batch.requests:
            await asyncio.sleep(SECONDS_EACH)
            reply = wire.Reply(tag=request.tag, done=wire.Done())
            yield wire.ReplyBatch(replies=[reply], windows=[wire.GroupWindow(group=0, requests=WINDOW)])


async def put(client: AsyncClient) -> str:
    try:
        await client.put("alice", "key", "value")
        return "done"
    except Error as error:
        return type(error).__name__


async def main() -> None:
    server = await start(serve_slowly)
    async with AsyncClient([cluster.nodes[0].client_address], timeout=TIMEOUT) as client:
        await put(client)  # It learns of the window.
        outcomes = Counter(await asyncio.gather(*(put(client) for _ in range(CALLS))))
    print(outcomes)
    # If the machine stalls, those that are within the window may go unanswered.
    assert outcomes["done"] and outcomes["done"] + outcomes["Busy"] >= CALLS - WINDOW, outcomes
    await server.stop(None)


asyncio.run(main())
