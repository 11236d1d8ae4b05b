"""Behind a proxy that repeats calls, the Go client never says "not run" of a write that ran."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from harness import Cluster, get, grpc, main, promised, say, staged


def start_proxy(cluster):
    """Two nodes die before the first write is answered, so it is repeated at the third."""

    def pass_on(method, request, context):
        def ask(node):
            with cluster.channel(node) as channel:
                return channel.unary_unary(method)(request)

        try:
            if method.endswith("Execute") and 1 in cluster.running:
                ask(1)
                cluster.stop(1)
                cluster.stop(2)
                time.sleep(1)
            return ask(3)
        except grpc.RpcError as error:
            context.set_trailing_metadata(error.trailing_metadata())
            context.abort(error.code(), error.details())

    class AnyMethod(grpc.GenericRpcHandler):
        def service(self, call):
            return grpc.unary_unary_rpc_method_handler(partial(pass_on, call.method))

    server = grpc.server(ThreadPoolExecutor(), [AnyMethod()])
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    cluster.callback(server.stop, None)
    return f"127.0.0.1:{port}"


def run():
    with Cluster(groups=6) as cluster:
        account, pipe = cluster.account_in(cluster.led_by(1)[0]), subprocess.PIPE
        client = subprocess.Popen("clients/.build/go/driver", stdin=pipe, stdout=pipe, text=True)
        cluster.callback(client.kill)

        def call(*words):
            print(json.dumps([0, False, *words]), file=client.stdin, flush=True)
            return json.loads(client.stdout.readline())

        staged("error" not in call("connect", [start_proxy(cluster)], 6000, None), "no connection")
        told = call("add", account.decode(), "count", "1")
        say(told)
        cluster.start(1, 2)
        cluster.wait()
        staged(cluster.ask(account, get(b"count")).done.results[0].value == b"1", "it did not run")
        promised(told.get("error") != ["NotRun"], "a write that ran was called not run")


main(run)
