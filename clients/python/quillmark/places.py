"""What keeps a client from causing overload: a bound on open calls, and a retry budget."""

import asyncio
import time
from collections import deque
from collections.abc import Awaitable, Callable
from typing import TypeVar

from . import errors
from . import quillmark_pb2 as wire

T = TypeVar("T")

OPEN_CALLS, OPEN_CALLS_PER_ACCOUNT = 2048, 512
# After this a call counts only against its account, so that a stuck group holds up no other.
STUCK_SECONDS = 1.0
# A prompt retry costs this many calls that were answered, and so many can be saved up.
RETRY_PRICE, SAVED_RETRIES = 5, 256


class Places:
    """Calls beyond the bounds wait here, unsent, which costs next to nothing.

    A call first waits among those of its busiest account, so no account can take all the places.
    """

    def __init__(self) -> None:
        self._shared = _Line(OPEN_CALLS)
        self._accounts: dict[bytes, _Line] = {}  # Only those that some call names.

    async def run(self, request: wire.Request, until: float, call: Callable[[], Awaitable[T]]) -> T:
        """Raises `Busy` if there is no place by `until`."""
        legs = request.ops[0].transact.legs if request.ops else ()
        names = [leg.account for leg in legs] or [request.account]
        own = max(map(self._join, names), key=lambda it: it.calls)
        try:
            await own.take(until)
            try:
                await self._shared.take(until)
                held = [self._shared]
                timer = asyncio.get_running_loop().call_later(STUCK_SECONDS, _give_back, held)
                try:
                    return await call()
                finally:
                    timer.cancel()
                    _give_back(held)
            finally:
                own.give_back()
        finally:
            for name in names:
                self._leave(name)

    def _join(self, name: bytes) -> "_Line":
        line = self._accounts.get(name)
        if line is None:
            line = self._accounts[name] = _Line(OPEN_CALLS_PER_ACCOUNT)
        line.calls += 1
        return line

    def _leave(self, name: bytes) -> None:
        self._accounts[name].calls -= 1
        if not self._accounts[name].calls:
            del self._accounts[name]


class _Line:
    """A semaphore whose waiters give up in constant time, since thousands may do so at once."""

    def __init__(self, places: int) -> None:
        self.calls = 0  # How many name its account.
        self._free = places
        self._waiting: deque[asyncio.Future[bool]] = deque()

    async def take(self, until: float) -> None:
        if self._free:
            self._free -= 1
            return
        loop = asyncio.get_running_loop()
        turn: asyncio.Future[bool] = loop.create_future()
        self._waiting.append(turn)
        timer = loop.call_later(until - time.monotonic(), _settle, turn, False)
        try:
            if await turn:
                if time.monotonic() < until:
                    return
                self.give_back()  # The loop is behind.
        except asyncio.CancelledError:
            if turn.done() and not turn.cancelled() and turn.result():
                self.give_back()
            raise
        finally:
            timer.cancel()
        raise errors.Busy(
            "this client had more calls than it could send in time: this one was not sent"
        )

    def give_back(self) -> None:
        while self._waiting:
            if _settle(self._waiting.popleft(), True):
                return
        self._free += 1


def _settle(turn: asyncio.Future[bool], has_place: bool) -> bool:
    is_waiting = not turn.done() and not turn.get_loop().is_closed()
    if is_waiting:
        turn.set_result(has_place)
    return is_waiting


def _give_back(held: list[_Line]) -> None:
    if held:
        held.pop().give_back()


class RetryBudget:
    """Answers earn prompt retries after `BUSY`. Without them a call still retries, but seldom."""

    def __init__(self) -> None:
        self._credit = SAVED_RETRIES * RETRY_PRICE

    def earn(self) -> None:
        self._credit = min(self._credit + 1, SAVED_RETRIES * RETRY_PRICE)

    def pay(self) -> bool:
        can = self._credit >= RETRY_PRICE
        self._credit -= RETRY_PRICE * can
        return can
