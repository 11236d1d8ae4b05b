"""Where a client may run."""

import asyncio
import os
import sys
import threading
from collections.abc import Coroutine
from queue import SimpleQueue
from typing import Any, TypeVar

T = TypeVar("T")

_by_process: dict[int, asyncio.AbstractEventLoop] = {}


def refuse_gevent(*modules: str) -> None:
    """With any of these patched, a wait on one thread would hang the whole process."""
    monkey = sys.modules.get("gevent.monkey")
    if monkey and (patched := [it for it in modules if monkey.is_module_patched(it)]):
        raise RuntimeError(
            f"this client cannot run where gevent has patched {patched[0]}:"
            " use real threads, or asyncio"
        )


def background() -> asyncio.AbstractEventLoop:
    """The loop that this process's blocking clients share, on a thread of its own.

    It is never closed, since gRPC keeps each loop that it has seen, and may still call on it.
    """
    refuse_gevent("selectors", "select", "socket")
    if (process := os.getpid()) not in _by_process:
        loop = asyncio.new_event_loop()
        if _by_process.setdefault(process, loop) is loop:
            threading.Thread(target=loop.run_forever, name="quillmark", daemon=True).start()
        else:
            loop.close()
    return _by_process[process]


def start(
    loop: asyncio.AbstractEventLoop, work: Coroutine[Any, Any, T]
) -> SimpleQueue[asyncio.Task[T]]:
    """Starts the work from any thread. Its task is put in the queue when it has ended.

    The caller never holds a lock, as it would that of a `concurrent.futures.Future`. A signal
    handler could run meanwhile, and wait for the loop while the loop waits for that lock.
    """
    ended: SimpleQueue[asyncio.Task[T]] = SimpleQueue()

    def end(task: asyncio.Task[T]) -> None:
        if not task.cancelled():
            task.exception()  # Or asyncio would log it, if the caller has been interrupted.
        ended.put(task)

    loop.call_soon_threadsafe(lambda: loop.create_task(work).add_done_callback(end))
    return ended


def is_current(loop: asyncio.AbstractEventLoop) -> bool:
    return asyncio._get_running_loop() is loop
