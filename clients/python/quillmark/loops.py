"""Where a client may run."""

import asyncio
import os
import sys
import threading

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


def is_current(loop: asyncio.AbstractEventLoop) -> bool:
    return asyncio._get_running_loop() is loop
