"""However many calls come at once, each is served or refused by its deadline. CONNECTIONS=1 is the control."""
from harness import *

CONNECTIONS, CALLS, SECONDS, GRACE = int(os.environ.get("CONNECTIONS", 128)), 1000, 1.0, 0.1
DATA, HEADERS, SETTINGS, WINDOW_UPDATE, END_STREAM, END_HEADERS = 0, 1, 4, 8, 1, 4


def frame(kind, flags, stream, body=b""):
    return len(body).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big") + body


def calls(deadline):
    """They are written as HTTP/2, since no client in Python is as quick as a node."""
    fields = {b":method": b"POST", b":scheme": b"http", b":authority": b"localhost",
              b":path": b"/quillmark.v1.Ledger/Execute", b"content-type": b"application/grpc"}
    head = b"".join(bytes([0, len(name)]) + name + bytes([len(value)]) + value for name, value in fields.items())
    body = pb.Request(account=b"a", ops=[add(b"n", 1)], deadline_unix_micros=int(deadline * 1e6)).SerializeToString()
    body = b"\0" + len(body).to_bytes(4, "big") + body
    return b"".join(frame(HEADERS, END_HEADERS, it, head) + frame(DATA, END_STREAM, it, body) for it in range(1, 2 * CALLS, 2))


def answers(link):
    received, count = b"", 0
    link.setblocking(False)
    with contextlib.suppress(OSError):
        while chunk := link.recv(MIB):
            received += chunk
    at = 0
    while at + 9 <= len(received):
        count += received[at + 3] == HEADERS and received[at + 4] & END_STREAM
        at += 9 + int.from_bytes(received[at:at + 3], "big")
    return count


def run():
    core = str(max(os.sched_getaffinity(0)))
    with Cluster(memory="4GiB", prefix={1: ["taskset", "-c", core]}) as cluster:
        links = [socket.create_connection(("127.0.0.1", cluster.base + 1)) for _ in range(CONNECTIONS)]
        for link in links:
            link.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0, 0) + frame(SETTINGS, 1, 0)
                         + frame(WINDOW_UPDATE, 0, 0, MIB.to_bytes(4, "big")))
        time.sleep(1)
        deadline = time.time() + SECONDS
        flood = calls(deadline)
        for link in links:
            link.sendall(flood)
        staged(time.time() < deadline - SECONDS / 2, "the calls were sent too slowly")
        time.sleep(deadline + GRACE - time.time())
        cluster.running[1].send_signal(signal.SIGSTOP)
        missing = CONNECTIONS * CALLS - sum(map(answers, links))
        promised(not missing, f"{missing} of {CONNECTIONS * CALLS} calls had no answer by their deadline")


main(run)
