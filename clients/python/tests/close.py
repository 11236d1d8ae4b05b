"""Uses the blocking client after a fork, and while and after it is closed. No call may hang.

Its arguments are the addresses of all the nodes, and then their processes, which it pauses.
"""

import os
import pathlib
import pickle
import signal
import sys
import threading
import time
from concurrent.futures import Future

from quillmark import Aborted, Client, Error


def outcome(call) -> str:
    try:
        call()
        return "done"
    except Error as error:
        return type(error).__name__


def is_stopped(process: int) -> bool:
    threads = pathlib.Path(f"/proc/{process}/task").iterdir()
    return all(") T " in (thread / "stat").read_text() for thread in threads)


def has_sent_an_add(client: Client) -> bool:
    sent = [it for link in list(client._inner._links.values()) for it in list(link._sent.values())]
    return any(attempt.request.ops[0].HasField("add") for attempt in sent)


addresses, processes = sys.argv[1].split(","), [int(it) for it in sys.argv[2:]]
client = Client(addresses, timeout=50)
for _ in range(30):
    client.put("a", "k", "v")
    if not (child := os.fork()):
        signal.alarm(40)
        refused = outcome(lambda: client.get("a", "k")) == "Closed"
        client.close()
        time.sleep(0.03)  # For any thread that gRPC has started here to do its harm.
        os._exit(0 if refused else 1)
    assert os.waitpid(child, 0)[1] == 0

for process in processes:
    os.kill(process, signal.SIGSTOP)
while not all(map(is_stopped, processes)):
    time.sleep(0.01)
ended: Future[str] = Future()
add = lambda: ended.set_result(outcome(lambda: client.add("a", "n", 1)))
threading.Thread(target=add, daemon=True).start()
while not has_sent_an_add(client) and not ended.done():
    time.sleep(0.001)
client.close()
assert ended.result(40) == "OutcomeUnknown", ended.result()
assert outcome(lambda: client.get("a", "k")) == "Closed"
client.close()

assert pickle.loads(pickle.dumps(Aborted("MISMATCH", 1, b"v", 7))).current == b"v"
