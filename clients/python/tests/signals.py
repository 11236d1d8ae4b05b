"""A signal comes at each line of a call in turn. Its argument is a node's address."""

import faulthandler
import itertools
import signal
import sys
from contextlib import suppress

from quillmark import Client, Closed


def stop(*_):
    handled.append(client.get("a", "k"))
    client.close()


def trace(frame, event, _):
    if event == "line" and next(lines) == chosen:
        signal.raise_signal(signal.SIGTERM)
    return trace


signal.signal(signal.SIGTERM, stop)
for chosen in itertools.count():
    faulthandler.dump_traceback_later(45, exit=True)
    lines, handled = itertools.count(), []
    with Client(sys.argv[1:], timeout=30) as client:
        client.put("a", "k", "v")
        sys.settrace(trace)
        with suppress(Closed):
            assert client.get("a", "k") == b"v"
        sys.settrace(None)
    if next(lines) <= chosen:
        break
    assert handled == [b"v"], chosen
assert chosen > 3
