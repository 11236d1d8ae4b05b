"""A leader that refuses the client's stream as busy makes a request end as `Busy`.

One that refuses only a probe has answered it.
"""

import asyncio

import grpc

from quillmark import AsyncClient, Busy, NotRun, ops
from quillmark import quillmark_pb2 as wire
from quillmark.link import Attempt, Link
from quillmark.node import Node

cluster = wire.ClusterMap(version=1, groups=1, spans=[wire.Span(start=0, end=1, nodes=[1, 2])])
refusals = []


async def refuse(_, context):
    refusals.append(context)
    await context.abort(grpc.StatusCode.RESOURCE_EXHAUSTED, "full", (("quillmark-refusal", "BUSY"),))


async def redirect(batches, context):
    await context.send_initial_metadata(())
    refusal = wire.Refusal(reason=wire.Refusal.NOT_LEADER, leader=1)
    async for batch in batches:
        yield wire.ReplyBatch(replies=[wire.Reply(tag=it.tag, refusal=refusal) for it in batch.requests])


async def start(node: int, pipeline, is_crowded: bool = False) -> grpc.aio.Server:
    def answer(message):
        return grpc.unary_unary_rpc_method_handler(lambda *_: message.SerializeToString())

    codec = wire.RequestBatch.FromString, wire.ReplyBatch.SerializeToString
    status = grpc.unary_unary_rpc_method_handler(refuse) if is_crowded else answer(wire.NodeStatus(map_version=1))
    services = {
        "Cluster": {"GetMap": answer(cluster), "GetStatus": status},
        "Ledger": {"Pipeline": grpc.stream_stream_rpc_method_handler(pipeline, *codec)},
    }
    server = grpc.aio.server(
        handlers=[grpc.method_handlers_generic_handler(f"quillmark.v1.{name}", it) for name, it in services.items()]
    )
    cluster.nodes.add(id=node, client_address=f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}")
    await server.start()
    return server


async def survives_a_probe(address: str) -> bool:
    link = Link(Node(address, None, ""), is_trusted=False)
    while not link.is_trusted and link.retry_at is None:
        await asyncio.sleep(0.01)
    attempt = Attempt(0, wire.Request())
    link.send(attempt)
    is_answered = link.retry_at is None and await attempt.wait(30) is not None
    link.close()
    await asyncio.gather(link.task, return_exceptions=True)
    return is_answered


async def main() -> None:
    servers = [await start(1, refuse), await start(2, redirect)]
    async with AsyncClient([cluster.nodes[0].client_address], timeout=30) as client:
        # A crowded machine may need longer to hear the refusal at all.
        for timeout in 1, 3, 9, 27:
            try:
                await client.execute("alice", [ops.get("key")], timeout)
            except Busy:
                break
            except NotRun:
                continue
        else:
            raise AssertionError("it never ended as Busy")
    refusals.clear()
    async with AsyncClient([cluster.nodes[0].client_address], timeout=30) as client:
        await asyncio.gather(client.execute("alice", [ops.get("key")], 2), return_exceptions=True)
    assert len(refusals) <= 5, f"it tried {len(refusals)} streams in 2 s"
    servers.append(await start(3, redirect, is_crowded=True))
    # On a crowded machine a probe may time out, which rightly ends the stream.
    assert any([await survives_a_probe(cluster.nodes[2].client_address) for _ in range(20)])
    await asyncio.gather(*(server.stop(None) for server in servers))


asyncio.run(main())
