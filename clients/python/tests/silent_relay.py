"""A node that falls silent is given up on, even if all that it was asked was to relay.

Meanwhile a copy that it has no room for is busy.
"""

import asyncio

import grpc

from quillmark import quillmark_pb2 as wire
from quillmark.link import MAX_RELAYS, Attempt, Link
from quillmark.node import Node


async def hang(*_):
    await asyncio.Event().wait()


async def main() -> None:
    unary, stream = grpc.unary_unary_rpc_method_handler(hang), grpc.stream_stream_rpc_method_handler(hang)
    services = {"Cluster": {"GetStatus": unary}, "Ledger": {"Execute": unary, "Pipeline": stream}}
    server = grpc.aio.server(
        handlers=[grpc.method_handlers_generic_handler(f"quillmark.v1.{name}", it) for name, it in services.items()]
    )
    address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
    await server.start()
    link = Link(Node(address, None, ""), is_trusted=True)
    attempts = [Attempt(0, wire.Request(account=b"alice")) for _ in range(MAX_RELAYS + 1)]
    for attempt in attempts:
        link.relay(attempt)
    assert attempt.reply.result().refusal.reason == wire.Refusal.BUSY and not attempt.was_sent
    async with asyncio.timeout(40):
        while link.is_trusted:
            link.relay(attempt := Attempt(0, wire.Request(account=b"alice")))
            await attempt.wait(1)
    link.close()
    await server.stop(None)


asyncio.run(main())
