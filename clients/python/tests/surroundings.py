"""Where the client runs. Its arguments are a test's name, a node's address, and the test's own."""

import asyncio
import gc
import os
import shutil
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path
from unittest import TestCase, mock

from quillmark import AsyncClient, Client, Closed, NotRun, credentials, ops, routing

raises = TestCase().assertRaisesRegex


def unused_port():
    """It is ours, and refuses every connection."""
    reserved = socket.socket()
    reserved.bind(("127.0.0.1", 0))
    return reserved


def address_of(port):
    return f"127.0.0.1:{port.getsockname()[1]}"


def descriptors(address):
    def held():
        return len(os.listdir("/proc/self/fd")) + threading.active_count()

    def job():
        client = Client([address], timeout=30)
        client.add("alice", "jobs", 1)
        return client

    with job():
        usual = held()
    for _ in range(30):
        job().close()
        job()
    # gRPC closes its sockets in the background.
    while held() > usual:
        gc.collect()
        time.sleep(0.01)


def finalizer(address):
    """The collector may run the application's finalizers on the client's thread."""
    client, outcome = Client([address], timeout=30), []

    async def finalize():
        with raises(RuntimeError, "own thread"):
            client.get("alice", "k")
        client.close()
        outcome.append("returned")

    asyncio.run_coroutine_threadsafe(finalize(), client._loop).result()
    with raises(Closed, "closed"):
        client.get("alice", "k")
    with Client([address], timeout=30) as other:
        assert other.add("alice", "n", 1) == 1 and outcome


def green_threads(address):
    for options in "", "thread=False":
        program = (
            f"from gevent import monkey; monkey.patch_all({options})\n"
            f"import quillmark; quillmark.Client([{address!r}])"
        )
        ran = subprocess.run([sys.executable, "-c", program], capture_output=True, timeout=40)
        assert b"RuntimeError: this client cannot run where gevent" in ran.stderr, ran


def web_proxy(address):
    with unused_port() as proxy:
        os.environ.pop("no_proxy", None)
        os.environ.pop("no_grpc_proxy", None)
        for name in "http_proxy", "https_proxy", "grpc_proxy":
            os.environ[name] = f"http://{address_of(proxy)}"
        with Client([address], timeout=30) as client:
            assert client.add("alice", "n", 1) == 1


def slow_clock(address):
    true_time = time.time
    with Client([address], timeout=30) as client:
        with mock.patch("time.time", lambda: true_time() - 60), raises(NotRun, "clock"):
            client.add("alice", "n", 1)
        assert client.add("alice", "n", 1) == 1


def other_loops(address):
    client, first = AsyncClient([address], timeout=30), asyncio.new_event_loop()
    first.run_until_complete(client.connect())
    assert first.run_until_complete(client.add("alice", "n", 1)) == 1
    with raises(RuntimeError, "another event loop"):
        asyncio.run(client.add("alice", "n", 1))
    assert first.run_until_complete(client.add("alice", "n", 1)) == 2
    first.run_until_complete(client.close())

    asyncio.run(client.connect())
    assert [asyncio.run(client.add("alice", "n", 1)) for _ in range(3)] == [3, 4, 5]
    asyncio.run(client.close())


def typed_addresses(address):
    with unused_port() as down:
        typed = f"{address_of(down)}, {address} ,"
        with Client(typed.split(","), timeout=30) as client:
            assert client.add("alice", "n", 1) == 1
    for wrong in "127.0.0.1", f"{address},{address}", f"http://{address}", "127.0.0.1:71010":
        with raises(ValueError, "must be HOST:PORT"):
            Client([address, wrong])
    with raises(ValueError, "needs an address"):
        Client([" "])
    with raises(TypeError, "addresses must be a list"):
        Client(address)


def only_the_seed(address):
    """The map's addresses refuse connections, or swallow them, as beyond a forwarded port."""
    read_map = routing.Map.__init__
    for port in unused_port(), socket.create_server(("127.0.0.1", 0)):

        def read_map_from_outside(routes, pages, port=port):
            read_map(routes, pages)
            routes.addresses = dict.fromkeys(routes.addresses, address_of(port))

        with (
            mock.patch.object(routing.Map, "__init__", read_map_from_outside),
            Client([address], timeout=30) as client,
        ):
            names = [f"{address_of(port)}/{it}".encode() for it in range(20)]
            assert [client.add(name, "n", 1) for name in names] == [1] * 20
            assert set(names) <= set(client.accounts())


def unreachable_nodes(address):
    with unused_port() as port, Client([address], timeout=30) as client:
        routes = client._inner._map
        routes.addresses = dict.fromkeys(routes.addresses, address_of(port))
        client._inner._links._seeds = []
        client._inner._links.follow(routes)
        with mock.patch.object(AsyncClient, "_suspect_stale"), raises(NotRun, address_of(port)):
            client.execute("alice", [ops.get("n")], 1)


def unusable_files(address, certs):
    others_key = Path(certs, "node-1.key").read_bytes()
    cases = [(name, b"") for name in ("client.key", "client.crt", "authority.crt")]
    for name, contents in [*cases, ("client.key", b"TODO\n"), ("client.key", others_key)]:
        copy = shutil.copytree(certs, f"{certs}-copy", dirs_exist_ok=True)
        Path(copy, name).write_bytes(contents)
        with raises(ValueError, name):
            Client([address], credentials(copy))
    # The authority follows another certificate, as an editor and `cat` may leave them.
    copy = shutil.copytree(certs, f"{certs}-copy", dirs_exist_ok=True)
    first, second = (Path(certs, it).read_text() for it in ("admin.crt", "authority.crt"))
    Path(copy, "authority.crt").write_text(f"\ufeff{first.rstrip()}\ufeff{second}", "utf-8")
    with Client([address], credentials(copy), timeout=30) as client:
        assert client.add("alice", "n", 1) == 1


globals()[sys.argv[1]](*sys.argv[2:])
