"""Calls succeed over a link that is sound, but narrow or long. The argument names the case."""

import asyncio
import sys
import time
from contextlib import aclosing, suppress

import grpc

from quillmark import AsyncClient
from quillmark import quillmark_pb2 as wire

cluster = wire.ClusterMap(version=1, groups=1, spans=[wire.Span(start=0, end=1, nodes=[1])])


async def serve(batches, context):
    await context.send_initial_metadata(())
    async for batch in batches:
        for request in batch.requests:
            value = bytes(900_000 if request.ops[0].HasField("get") else 0)
            done = wire.Done(results=[wire.OpResult(value=value)])
            yield wire.ReplyBatch(replies=[wire.Reply(tag=request.tag, done=done)])


async def follow(request, context):
    await context.send_initial_metadata(())
    yield wire.ChangeBatch(changes=[wire.Change(time=1, memo=bytes(300_000))], watermark=1).SerializeToString()


async def start_node() -> tuple[grpc.aio.Server, int]:
    def answer(message):
        return grpc.unary_unary_rpc_method_handler(lambda *_: message.SerializeToString())

    codec = wire.RequestBatch.FromString, wire.ReplyBatch.SerializeToString
    services = {
        "Cluster": {"GetMap": answer(cluster), "GetStatus": answer(wire.NodeStatus(map_version=1))},
        "Changes": {"Follow": grpc.unary_stream_rpc_method_handler(follow)},
        "Ledger": {"Pipeline": grpc.stream_stream_rpc_method_handler(serve, *codec)},
    }
    server = grpc.aio.server(
        handlers=[grpc.method_handlers_generic_handler(f"quillmark.v1.{name}", it) for name, it in services.items()]
    )
    port = server.add_insecure_port("127.0.0.1:0")
    await server.start()
    return server, port


async def start_line(port: int, bytes_per_second: float, handshake_seconds: float) -> asyncio.Server:
    free_at = 0.0

    async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        nonlocal free_at
        with suppress(OSError):
            while chunk := await source.read(16 << 10):
                free_at = max(free_at, time.monotonic()) + len(chunk) / bytes_per_second
                await asyncio.sleep(free_at - time.monotonic())
                sink.write(chunk)
                await sink.drain()
        sink.close()

    async def join(from_client: asyncio.StreamReader, to_client: asyncio.StreamWriter) -> None:
        with suppress(asyncio.CancelledError, OSError):
            await asyncio.sleep(handshake_seconds)
            from_node, to_node = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(carry(from_client, to_node), carry(from_node, to_client))

    return await asyncio.start_server(join, "127.0.0.1")


async def main(case: str) -> None:
    server, port = await start_node()
    lines = {"far": (1e9, 1.5), "writes": (100e3, 0), "read": (500e3, 0), "feed": (60e3, 0)}
    line = await start_line(port, *lines[case])
    address = f"127.0.0.1:{line.sockets[0].getsockname()[1]}"
    cluster.nodes.add(id=1, client_address=address)
    async with AsyncClient([address], timeout=45) as client:
        if case == "far":
            await client.put("alice", "key", "value")
        elif case == "writes":
            await asyncio.gather(*(client.put("alice", "key", bytes(60_000)) for _ in range(10)))
        elif case == "feed":
            async with aclosing(client.follow(0)) as feed:
                assert (await anext(feed)).changes
        else:
            assert len(await client.get("alice", "key")) == 900_000
    await server.stop(None)


asyncio.run(main(sys.argv[1]))
