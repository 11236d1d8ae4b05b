"""Runs an `AsyncClient`'s loop in a forked child too. Each of the parent's calls must get its own answer.

Its argument is a node's address.
"""

import asyncio
import os
import signal
import sys

from quillmark import AsyncClient, Error, ops

run = asyncio.new_event_loop().run_until_complete


def outcome(call) -> object:
    try:
        return run(call)
    except Error as error:
        return type(error).__name__


def in_a_child(work) -> bool:
    if not (child := os.fork()):
        signal.alarm(40)
        os._exit(0 if work() else 1)
    return os.waitpid(child, 0)[1] == 0


async def queue_an_add() -> asyncio.Task:
    """The loop stops once the call has begun, and before it has been sent."""
    return asyncio.create_task(client.execute("a", [ops.add("queued", 1)]))


def add_and_close() -> bool:
    return outcome(client.execute("a", [ops.add("child's", 7)], 2)) == "Closed" and run(client.close()) is None


client = AsyncClient([sys.argv[1]], timeout=30)
run(client.connect())
run(client.put("a", "parent's", "P"))

was_refused = in_a_child(add_and_close)
assert (read := run(client.get("a", "parent's"))) == b"P", f"it read {read}"
assert was_refused and run(client.get("a", "child's")) is None
assert in_a_child(lambda: outcome(client.connect()) == "Closed")
assert in_a_child(lambda: outcome(AsyncClient([sys.argv[1]]).connect()) == "Closed")

# The parent goes on with a call that is open at the fork, so the child cannot say that it did not run.
queued = run(queue_an_add())
assert in_a_child(lambda: outcome(queued) == "OutcomeUnknown")
assert run(queued).results[0].value == b"1" and run(client.get("a", "queued")) == b"1"
run(client.close())
