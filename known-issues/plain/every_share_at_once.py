"""The smallest node stays within `--memory` while it takes large writes and other callers leave their replies unread."""
from harness import *

MEMORY_MIB, WRITERS, READERS = 256, 24, 900


def write_on(c, channel, writer):
    execute = channel.unary_unary("/quillmark.v1.Ledger/Execute", pb.Request.SerializeToString)
    value, rounds = random.randbytes(60_000), itertools.count()

    def write():
        keys = next(rounds) % 150
        with contextlib.suppress(grpc.RpcError):
            execute(request(b"writer-%d" % writer, [put(b"%d-%d" % (keys, it), value) for it in range(4)]), timeout=10)
    c.every(0.01, write)


def leave_unread(c, calls):
    """A connection that gives its streams no window for replies."""
    def frame(kind, flags, stream, payload):
        return len(payload).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big") + payload

    sent = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, bytes([0, 4, 0, 0, 0, 0]))
    for stream, (method, message) in zip(itertools.count(1, 2), calls):
        fields = {":method": "POST", ":scheme": "http", ":authority": "localhost", ":path": f"/quillmark.v1.{method}",
                  "content-type": "application/grpc", "te": "trailers"}
        head = b"".join(bytes([0, len(name)]) + name.encode() + bytes([len(it)]) + it.encode() for name, it in fields.items())
        body = b"\0" + message.ByteSize().to_bytes(4, "big") + message.SerializeToString()
        sent += frame(1, 4, stream, head) + frame(0, method != "Ledger/Pipeline", stream, body)
    with contextlib.suppress(OSError):
        c.enter_context(socket.create_connection(("127.0.0.1", c.base + 1), 5, ("127.0.0.2", 0))).sendall(sent)


def run():
    with Cluster(groups=60, memory=f"{MEMORY_MIB}MiB", flags=["--hot-bandwidth=1000"]) as c:
        account = c.account_in(c.led_by(1)[0])
        staged(c.send([request(account, [put(b"photo", random.randbytes(64 << 10))])])["done"], "a write failed")
        channel = c.channel(1)
        for writer in range(WRITERS):
            write_on(c, channel, writer)
        time.sleep(8)
        say(f"with only the writers it has used {c.memory_mib(1)} MiB")
        read = request(account, [get(b"photo")] * 15)
        for reader in range(READERS):
            groups = [archive.WantedGroup(group=it) for it in range(reader % c.groups, c.groups)]
            others = [("Ledger/Execute", read), ("Archive/ReadGroups", archive.ReadGroupsRequest(groups=groups))]
            leave_unread(c, [("Ledger/Pipeline", pb.RequestBatch(requests=[read] * 8)), *([] if reader % 4 else others)])
            time.sleep(0.02)
            used = c.memory_mib(1)
            promised(used <= MEMORY_MIB, f"the node has used {used} MiB, which is more than its --memory")
        say(f"with the others too it has used {used} MiB")


main(run)
