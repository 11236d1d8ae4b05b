"""Calls that queue behind a window for longer than their timeout are done or `Busy`."""

import asyncio
import math
from collections import Counter

import grpc

from quillmark import AsyncClient, Error, link
from quillmark import quillmark_pb2 as wire

WINDOW, SECONDS_EACH, TIMEOUT, CALLS = 10, 0.02, 8, 800
# A stall of the machine must not let the window lapse: unlike a node, this server refuses nothing.
link.WINDOW_SECONDS = math.inf
cluster = wire.ClusterMap(version=1, groups=1, spans=[wire.Span(start=0, end=1, nodes=[1])])


async def serve_slowly(batches, context):
    await context.send_initial_metadata(())
    async for batch in batches:
        for request in batch.requests:
            await asyncio.sleep(SECONDS_EACH)
            reply = wire.Reply(tag=request.tag, done=wire.Done())
            yield wire.ReplyBatch(replies=[reply], windows=[wire.GroupWindow(group=0, requests=WINDOW)])


async def start() -> grpc.aio.Server:
    def answer(message):
        return grpc.unary_unary_rpc_method_handler(lambda *_: message.SerializeToString())

    codec = wire.RequestBatch.FromString, wire.ReplyBatch.SerializeToString
    services = {
        "Cluster": {"GetMap": answer(cluster), "GetStatus": answer(wire.NodeStatus(map_version=1))},
        "Ledger": {"Pipeline": grpc.stream_stream_rpc_method_handler(serve_slowly, *codec)},
    }
    server = grpc.aio.server(
        handlers=[grpc.method_handlers_generic_handler(f"quillmark.v1.{name}", it) for name, it in services.items()]
    )
    cluster.nodes.add(id=1, client_address=f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}")
    await server.start()
    return server


async def put(client: AsyncClient) -> str:
    try:
        await client.put("alice", "key", "value")
        return "done"
    except Error as error:
        return type(error).__name__


async def main() -> None:
    server = await start()
    async with AsyncClient([cluster.nodes[0].client_address], timeout=TIMEOUT) as client:
        await put(client)  # It learns of the window.
        outcomes = Counter(await asyncio.gather(*(put(client) for _ in range(CALLS))))
    print(outcomes)
    # If the machine stalls, those that are within the window may go unanswered.
    assert outcomes["done"] and outcomes["done"] + outcomes["Busy"] >= CALLS - WINDOW, outcomes
    await server.stop(None)


asyncio.run(main())
