"""Behind a proxy that never repeats a call, a new write may take the fresh id that it is offered.

A restore has the cluster offer one at once. Clocks must run ahead for over a minute to do so.
"""

import tempfile

from harness import Cluster, add, grpc, main, pb, promised, request, staged

DIRECT_MARK = [("grpc.absolute_max_metadata_size", 71_011)]


def may_take_fresh_id(cluster: Cluster, deadline: int, settings: list[tuple[str, int]]) -> bool:
    write = request(b"alice", [add(b"count", 1)], with_id=True)
    write.deadline_unix_micros = deadline
    options = [("grpc.enable_http_proxy", 0), ("grpc.enable_retries", 0), *settings]
    with grpc.insecure_channel(cluster.address(1), options) as channel:
        execute = channel.unary_unary("/quillmark.v1.Ledger/Execute", pb.Request.SerializeToString)
        call = execute.future(write, timeout=60)
        trailers = dict(call.trailing_metadata())
    staged("quillmark-fresh-id-bin" in trailers, f"no fresh id was offered: {call.details()}")
    return "quillmark-indirect" not in trailers


def run() -> None:
    with (
        tempfile.TemporaryDirectory() as backups,
        Cluster(groups=3) as old,
        Cluster(groups=3) as new,
    ):
        write = request(b"alice", [add(b"count", 1)], with_id=True, seconds=58)
        staged(old.send([write])["done"], "nothing was written")
        for cluster, words in [
            (old, ["backup", backups]),
            (new, ["restore", backups, "--no-wait"]),
        ]:
            code, text = cluster.cli(*words)
            staged(code == 0, text)
        deadline = write.deadline_unix_micros
        staged(may_take_fresh_id(new, deadline, DIRECT_MARK), "nor may a direct caller")
        # To a node, a proxy is a connection without the mark.
        promised(may_take_fresh_id(new, deadline, []), "a new write may not take its fresh id")


main(run)
