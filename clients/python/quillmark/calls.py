"""What an application can ask of accounts, whatever carries the requests."""

from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable
from datetime import timedelta
from types import EllipsisType
from typing import Any, TypeVar

from . import arguments, ops, rules, transfers
from . import quillmark_pb2 as wire
from .history import Change, Pages, Time, ledger_time
from .ops import Committed, Data, Leg, Op, Send, State, Transacted
from .rules import Account
from .scans import Scan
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
        One that changes the balance of an account with rules is `(account, operations, currency)`.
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
        floor: int | EllipsisType | None = ...,
        memo: Data = b"",
        also: Iterable[Leg] = (),
        currency: str | None = None,
        in_return: tuple[Data, Data, int, str] | None = None,
        timeout: float | None = None,
    ) -> Coroutine[Any, Any, Paid]:
        """Moves money on the key `balance`, unless the payer has already paid under this `key`.

        The payer also pays the `fees`, and must be left with `floor` unless that is `None`.
        Accounts with rules need their `currency`. The default floor is then theirs, or else 0.
        `in_return` makes it an exchange: it is a second `(payer, payee, amount, currency)`.
        The legs of `also` are part of the same transaction, and run before the money moves.

        After any error, `OutcomeUnknown` included, it is safe to call again with the same key, from
        any process and at any later time. A transfer that fails does not use its key up.
        """
        credits = [
            (arguments.data("payee", payee), amount),
            *arguments.pairs("fees", "amount", fees),
        ]
        transfer = Transfer(
            key, payer, credits, floor, memo, also, currency=currency, in_return=in_return
        )
        return transfer.make(self._sender(timeout))

    async def payment(self, payer: Data, key: Data) -> Change | None:
        """The payer's change for its transfer with this idempotency key, or `None` if it made none.

        That has the time, the memo, the caller and all the legs.
        It raises `TooOld` if the key has paid, but that history has expired.
        """
        return await transfers.find(self._sender(), payer, key)

    async def open_account(self, account: Data, currency: str, *, floor: int | None = 0) -> None:
        """Gives an account rules, which the servers then enforce against every caller.

        It is safe to repeat, and needs a certificate that may set rules.
        """
        await self.transact([(account, [ops.open_account(currency, floor)])])

    async def set_rules(
        self, account: Data, *, state: State | None = None, floor: int | EllipsisType | None = ...
    ) -> None:
        """Changes what it is given. It needs the same certificate."""
        await self.transact([(account, [ops.set_rules(state=state, floor=floor)])])

    async def account(self, account: Data) -> Account | None:
        """Its rules, its balance and what is held, or `None` if it has no rules."""
        return await rules.read(self._sender(), account)

    async def hold(
        self, account: Data, id: Data, amount: int, *, currency: str, lifetime: timedelta
    ) -> None:
        """Reserves `amount` until it is captured or voided, or its `lifetime` is over.

        An account uses each `id` once. While that hold is open, a repeat changes nothing.
        """
        await rules.hold(self._sender(), account, id, amount, currency, lifetime)

    def capture(
        self,
        payer: Data,
        id: Data,
        payee: Data,
        amount: int,
        *,
        currency: str,
        key: Data,
        keep_rest: bool = False,
        fees: Iterable[tuple[Data, int]] = (),
        memo: Data = b"",
        also: Iterable[Leg] = (),
        timeout: float | None = None,
    ) -> Coroutine[Any, Any, Paid]:
        """A `transfer` out of a hold, which must cover any fees, and ends unless `keep_rest`."""
        credits = [
            (arguments.data("payee", payee), amount),
            *arguments.pairs("fees", "amount", fees),
        ]
        hold = arguments.data("id", id), keep_rest
        transfer = Transfer(key, payer, credits, None, memo, also, currency=currency, hold=hold)
        return transfer.make(self._sender(timeout))

    async def void(self, account: Data, id: Data) -> None:
        """Frees what is left of a hold. It fails only if there is none, or a capture ended it."""
        await rules.void(self._sender(), account, id)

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

    async def scan(
        self, account: Data, start: Data = b"", end: Data = b"", *, reverse: bool = False
    ) -> AsyncIterator[tuple[bytes, bytes]]:
        """Each key in `[start, end)` with its value. Each page shows a moment of its own."""
        pages = Scan(account, start, end, reverse)
        while pages.has_more:
            for entry in await pages.next(self._sender()):
                yield entry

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
