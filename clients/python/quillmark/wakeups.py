"""Lets gRPC catch up with an event loop that has lagged.

gRPC's thread writes a byte to a socket for each event, and the loop reads only one in each turn.
The socket holds about 280. Once it is full, the process gets one event a turn, and the clients that
wait for theirs keep the turns long. So the loop is made to call gRPC once for each byte.
"""

import asyncio
import select
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from weakref import WeakKeyDictionary

# More than the socket holds. gRPC's thread refills it, and must not keep the loop for ever.
MOST_IN_A_TURN = 1024

# gRPC makes a new socket whenever it has been without a channel.
_sockets: WeakKeyDictionary[asyncio.AbstractEventLoop, int] = WeakKeyDictionary()


def take_all_in_each_turn() -> None:
    """For the running loop, once it has a channel. No public call shows a loop's readers, so this
    does nothing on another kind of loop, or with a gRPC that works otherwise."""
    loop = asyncio.get_running_loop()
    with suppress(AttributeError):
        keys = loop._selector.get_map()  # type: ignore[attr-defined]
        if loop in _sockets and (known := keys.get(_sockets[loop])):
            reader, _ = known.data
            if reader and reader._callback is _take_all:
                return
        for key in [*keys.values()]:
            reader, _ = key.data
            if reader and _is_of_grpc(reader._callback):
                (poll := select.poll()).register(key.fd, select.POLLIN)
                loop.add_reader(key.fd, _take_all, poll, partial(reader._callback, *reader._args))
                _sockets[loop] = key.fd


def _is_of_grpc(callback: object) -> bool:
    owner = getattr(getattr(callback, "func", callback), "__self__", None)
    return type(owner).__name__ == "PollerCompletionQueue"


def _take_all(poll: "select.poll", take_one: Callable[[], None]) -> None:
    with suppress(BlockingIOError):  # Other loops read the same socket.
        for _ in range(MOST_IN_A_TURN):
            take_one()
            if not poll.poll(0):
                return
