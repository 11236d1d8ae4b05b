"""A cluster of one node and one group, whose `Pipeline` a test plays."""

import grpc

from quillmark import quillmark_pb2 as wire

cluster = wire.ClusterMap(version=1, groups=1, spans=[wire.Span(start=0, end=1, nodes=[1])])


async def start(pipeline) -> grpc.aio.Server:
    def answer(message):
        return grpc.unary_unary_rpc_method_handler(lambda *_: message.SerializeToString())

    codec = wire.RequestBatch.FromString, wire.ReplyBatch.SerializeToString
    services = {
        "Cluster": {"GetMap": answer(cluster), "GetStatus": answer(wire.NodeStatus(map_version=1))},
        "Ledger": {"Pipeline": grpc.stream_stream_rpc_method_handler(pipeline, *codec)},
    }
    handler = grpc.method_handlers_generic_handler
    handlers = [handler(f"quillmark.v1.{name}", it) for name, it in services.items()]
    server = grpc.aio.server(handlers=handlers)
    cluster.nodes.add(id=1, client_address=f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}")
    await server.start()
    return server
