"""What an application can ask of accounts, whatever carries the requests."""

from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable
from typing import Any, TypeVar

from . import arguments, ops
from . import quillmark_pb2 as wire
from .history import Change, Pages, Time, ledger_time
from .ops import Committed, Data, Leg, Op, Send, Transacted
from .transfers import Paid, Transfer

T = TypeVar("T")


class Calls(ABC):
    """Operations are read at the call. By the time that it is awaited, a generator's variables or a
    list's contents may be those of another request."""

    @abstractmethod
    def _sender(self, timeout: float | None = None) -> Send: ...

    def execute(
        self, account: Data, operations: Iterable[Op], timeout: float | None = None
    ) -> Coroutine[Any, Any, Committed]:
        """Runs the operations atomically, and at most once however often they must be sent."""
        return _ask(self._sender(timeout), arguments.request(account, operations), Committed.of)

    def transact(
        self, legs: Iterable[Leg], memo: Data = b"", timeout: float | None = None
    ) -> Coroutine[Any, Any, Transacted]:
        """Runs up to 16 legs, each `(account, operations)`: all or nothing, and at most once.

        Put the least busy account first. The legs either write, with no get or scan, or only read.
        """
        return _ask(self._sender(timeout), arguments.transaction(legs, memo), Transacted.of)

    def transfer(
        self,
        payer: Data,
        payee: Data,
        amount: int,
        *,
        key: Data,
        fees: Iterable[tuple[Data, int]] = (),
        floor: int | None = 0,
        memo: Data = b"",
        also: Iterable[Leg] = (),
        timeout: float | None = None,
    ) -> Coroutine[Any, Any, Paid]:
        """Moves money on the key `balance`, unless the payer has already paid under this `key`.

        The payer also pays the `fees`, and must be left with `floor` unless that is `None`.
        The legs of `also` are part of the same transaction, and run before the money moves.

        After any error, `OutcomeUnknown` included, it is safe to call again with the same key, from
        any process and at any later time. A transfer that fails does not use its key up.
        """
        credits = [
            (arguments.data("payee", payee), amount),
            *arguments.pairs("fees", "amount", fees),
        ]
        return Transfer(key, payer, credits, floor, memo, also).make(self._sender(timeout))

    async def statement(
        self,
        account: Data,
        *,
        after: Time | None = None,
        through: Time | None = None,
        reverse: bool = False,
    ) -> AsyncIterator[Change]:
        """The account's changes with times in `(after, through]`, fetched a page at a time.

        By default that is from the oldest that is kept until the first page is asked for.
        """
        pages = Pages(account, after, through, reverse)
        while pages.has_more:
            for change in await pages.next(self._sender()):
                yield change

    async def get(self, account: Data, key: Data) -> bytes | None:
        return (await self.execute(account, [ops.get(key)])).results[0].value

    async def get_at(self, account: Data, key: Data, time: Time) -> bytes | None:
        """What the key held at that time. Any accounts that are read at one time show one cut."""
        return await Pages(account, None, ledger_time(time)).last_value(self._sender(), key)

    async def put(self, account: Data, key: Data, value: Data) -> None:
        await self.execute(account, [ops.put(key, value)])

    async def add(self, account: Data, key: Data, delta: int, floor: int | None = None) -> int:
        """Returns the sum."""
        committed = await self.execute(account, [ops.add(key, delta, floor)])
        return int(committed.results[0].value or 0)


async def _ask(send: Send, request: wire.Request, read: Callable[[wire.Reply], T]) -> T:
    return read(await send(request))
