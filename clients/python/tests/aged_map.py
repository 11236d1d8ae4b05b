"""Of a map with two million spans, the client fetches only the pages of the groups that it uses."""

import asyncio

import grpc
import xxhash

from quillmark import AsyncClient
from quillmark import quillmark_pb2 as wire
from quillmark.routing import PAGE_GROUPS

GROUPS, NODES = 4_800_001, range(1, 8)
cluster = wire.ClusterMap(version=1, groups=GROUPS)
dead: set[int] = set()
fetched: list[int] = []


def nodes_of(group: int) -> list[int]:
    """Each span has two groups, and each version moves them all."""
    return [(group // 2 + cluster.version + place) % len(NODES) + 1 for place in range(3)]


async def get_map(request: wire.GetMapRequest, _: object) -> wire.ClusterMap:
    reply = wire.ClusterMap()
    reply.CopyFrom(cluster)
    for start in range(request.start, GROUPS, 2)[: request.max_spans]:
        reply.spans.add(start=start, end=min(start + 2, GROUPS), nodes=nodes_of(start))
    fetched.append(request.start)
    return reply


async def start_node(node: int) -> grpc.aio.Server:
    async def pipeline(batches, context):
        await context.send_initial_metadata(())
        async for batch in batches:
            for request in batch.requests:
                nodes = nodes_of(xxhash.xxh3_64_intdigest(request.account) * GROUPS >> 64)
                reply = wire.Reply(tag=request.tag, done=wire.Done(results=[wire.OpResult()]))
                if next(it for it in nodes if it not in dead) != node:
                    reply.refusal.reason, reply.refusal.leader = wire.Refusal.NOT_LEADER, nodes[0]
                yield wire.ReplyBatch(replies=[reply])

    map_codec = wire.GetMapRequest.FromString, wire.ClusterMap.SerializeToString
    codec = wire.RequestBatch.FromString, wire.ReplyBatch.SerializeToString
    services = {
        "Cluster": {"GetMap": grpc.unary_unary_rpc_method_handler(get_map, *map_codec)},
        "Ledger": {"Pipeline": grpc.stream_stream_rpc_method_handler(pipeline, *codec)},
    }
    handler = grpc.method_handlers_generic_handler
    server = grpc.aio.server(
        handlers=[handler(f"quillmark.v1.{name}", it) for name, it in services.items()]
    )
    cluster.nodes.add(
        id=node, client_address=f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
    )
    await server.start()
    return server


def has_current_page(client: AsyncClient, group: int) -> bool:
    """Without the page a client asks nodes at random, which may be right by luck."""
    routes = client._routes()
    return group // PAGE_GROUPS in routes._pages and list(routes._members(group)) == nodes_of(group)


async def main() -> None:
    servers = {node: await start_node(node) for node in NODES}
    async with AsyncClient([cluster.nodes[0].client_address], timeout=50) as client:
        assert set(fetched) == {0}, fetched
        group_of = client._routes().group_of
        names = (f"u{it}" for it in range(1_000_000))
        last = next(
            it for it in names if group_of(it.encode()) >= GROUPS // PAGE_GROUPS * PAGE_GROUPS
        )
        accounts = {name: group_of(name.encode()) for name in ("alice", "bob", last)}

        # Every page changes. Then a leader dies, which only the group's page can get round.
        for step in "new", "moved", "dead":
            if step != "new":
                cluster.version += 3
            if step == "dead":
                dead.add(leader := nodes_of(accounts["alice"])[0])
                await servers[leader].stop(None)
            for name, group in accounts.items():
                client._routes()._hints.clear()
                await client.get(name, "key")
                while step == "moved" and not has_current_page(client, group):
                    client._routes().doubt(group)
                    client._suspect_stale()
                    await asyncio.sleep(0.01)
        assert set(fetched) == {0} | {
            it // PAGE_GROUPS * PAGE_GROUPS for it in accounts.values()
        }, fetched
    for server in servers.values():
        await server.stop(None)


asyncio.run(asyncio.wait_for(main(), 55))
