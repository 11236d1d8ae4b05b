"""Behind a proxy that repeats calls, a write without an id runs once."""

from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, add, get, grpc, main, promised, request, staged

EXECUTE = "/quillmark.v1.Ledger/Execute"


def start_proxy(cluster: Cluster) -> str:
    """It loses the first node's answer, and asks the second."""

    def repeat(call: bytes, _: object) -> bytes:
        with cluster.channel(1) as first, cluster.channel(2) as second:
            first.unary_unary(EXECUTE)(call)
            return bytes(second.unary_unary(EXECUTE)(call))

    methods = {"Execute": grpc.unary_unary_rpc_method_handler(repeat)}
    handler = grpc.method_handlers_generic_handler("quillmark.v1.Ledger", methods)
    server = grpc.server(ThreadPoolExecutor(), [handler])
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    cluster.callback(server.stop, None)
    return f"127.0.0.1:{port}"


def run() -> None:
    with Cluster(groups=6) as cluster:
        options = [("grpc.enable_http_proxy", 0), ("grpc.enable_retries", 0)]
        with grpc.insecure_channel(start_proxy(cluster), options) as channel:
            channel.unary_unary(EXECUTE)(request(b"alice", [add(b"count", 1)]).SerializeToString())
        reply = cluster.ask(b"alice", get(b"count"))
        staged(reply and reply.done.results, "the count was not read")
        promised(reply.done.results[0].value == b"1", "a write that was sent once ran twice")


main(run)
