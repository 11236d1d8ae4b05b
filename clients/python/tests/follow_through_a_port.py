"""The feed comes to a forwarded port after one other address at most, however many the map has."""

import asyncio

from quillmark import AsyncClient, Denied
from quillmark import quillmark_pb2 as wire
from quillmark.node import Node
from quillmark.routing import Map

PORT = "127.0.0.1:1"
tried: list[str] = []


class Stream:
    """It gives one batch, and then breaks."""

    def __init__(self) -> None:
        self._batches = [None, wire.ChangeBatch(watermark=len(tried))]

    async def initial_metadata(self) -> None:
        pass

    async def read(self) -> wire.ChangeBatch | None:
        return self._batches.pop()


async def follow(node: Node, *_: object) -> Stream:
    tried.append(node.address)
    if len(tried) > 20:
        raise Denied("that is enough")
    if node.address != PORT:
        raise TimeoutError
    return Stream()


async def main() -> None:
    Node.follow = follow
    nodes = [wire.Node(id=it, client_address=f"127.0.0.1:{it}") for it in range(2, 62)]
    client = AsyncClient([PORT], timeout=50)
    client._map = Map([wire.ClusterMap(groups=1, nodes=nodes, spans=[wire.Span(end=1, nodes=[2])])])
    try:
        async for _ in client.follow(0):
            pass
    except Denied:
        assert tried.count(PORT) == 10, tried
    else:
        raise AssertionError("the feed has ended")


asyncio.run(main())
