"""The operations of a request, and what they return."""

from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass
from datetime import timedelta
from types import EllipsisType
from typing import Literal

from . import quillmark_pb2 as wire
from .arguments import data, instance, integer

Op = wire.Op
Data = bytes | str
# An account and its operations, and then its currency if it has rules and they change its balance.
Leg = tuple[Data, Iterable[Op]] | tuple[Data, Iterable[Op], str]
State = Literal["open", "no-debits", "frozen", "closed"]
STATES: dict[State, wire.AccountState] = {
    "open": wire.ACCOUNT_STATE_OPEN,
    "no-debits": wire.ACCOUNT_STATE_NO_DEBITS,
    "frozen": wire.ACCOUNT_STATE_FROZEN,
    "closed": wire.ACCOUNT_STATE_CLOSED,
}
# Sees a request through. It raises unless the request was done.
Send = Callable[[wire.Request], Awaitable[wire.Reply]]


def get(key: Data) -> Op:
    return Op(get=wire.Get(key=data("key", key)))


def put(key: Data, value: Data) -> Op:
    return Op(put=wire.Put(key=data("key", key), value=data("value", value)))


def delete(key: Data) -> Op:
    return Op(delete=wire.Delete(key=data("key", key)))


def add(key: Data, delta: int, floor: int | None = None) -> Op:
    """Adds to a number, and aborts the request if the sum would be below `floor`."""
    floor = None if floor is None else integer("floor", floor)
    return Op(add=wire.Add(key=data("key", key), delta=integer("delta", delta), floor=floor))


def expect(key: Data, value: Data | None) -> Op:
    """Aborts the request unless the key holds `value`, or is missing if that is `None`."""
    value = None if value is None else data("value", value)
    return Op(expect=wire.Expect(key=data("key", key), value=value))


def scan(start: Data = b"", end: Data = b"", limit: int = 100, reverse: bool = False) -> Op:
    """Lists the keys in `[start, end)`. An empty `end` is no bound."""
    start, end = data("start", start), data("end", end)
    limit, reverse = integer("limit", limit), instance("reverse", reverse, bool)
    return Op(scan=wire.Scan(start=start, end=end, limit=limit, reverse=reverse))


def open_account(currency: str, floor: int | None = 0) -> Op:
    """Gives an account rules. It runs only in a leg of a transaction, as do the next three."""
    floor = None if floor is None else integer("floor", floor)
    return Op(open_account=wire.OpenAccount(currency=instance("currency", currency, str), floor=floor))


def set_rules(*, state: State | None = None, floor: int | EllipsisType | None = ...) -> Op:
    """Changes what it is given. A `floor` of `None` is no floor."""
    if state is not None and state not in STATES:
        raise ValueError(f"state must be one of {[*STATES]}, not {state!r}")
    number = None if floor is None or floor is ... else integer("floor", floor)
    change = wire.SetRules(state=state and STATES[state], floor=number, no_floor=floor is None)
    return Op(set_rules=change)


def hold(id: Data, amount: int, lifetime: timedelta) -> Op:
    """Reserves a part of the balance. Its leg must name the currency."""
    nanos = instance("lifetime", lifetime, timedelta) // timedelta(microseconds=1) * 1000
    nanos = min(max(nanos, 0), 2**64 - 1)  # The node refuses either end.
    return Op(hold=wire.Hold(id=data("id", id), amount=integer("amount", amount), lifetime_nanos=nanos))


def release(id: Data, amount: int = 0, keep_rest: bool = False) -> Op:
    """Frees `amount` of a hold for a debit that follows, or with 0 voids the hold."""
    amount, keep_rest = integer("amount", amount), instance("keep_rest", keep_rest, bool)
    return Op(release=wire.Release(id=data("id", id), amount=amount, keep_rest=keep_rest))


def writes(op: Op) -> bool:
    kind = op.WhichOneof("kind")
    if kind == "transact":
        return any(writes(it) for leg in op.transact.legs for it in leg.ops)
    return kind in ("put", "delete", "add", "open_account", "set_rules", "hold", "release")


@dataclass(frozen=True)
class Result:
    """What one operation returned."""

    value: bytes | None  # Of a get, or the sum of an add.
    entries: list[tuple[bytes, bytes]]  # Of a scan.
    more: bool  # Whether the scan's range has further keys.

    @staticmethod
    def of(it: wire.OpResult) -> "Result":
        entries = [(entry.key, entry.value) for entry in it.entries]
        return Result(it.value if it.HasField("value") else None, entries, it.more)


@dataclass(frozen=True)
class Committed:
    """Every operation ran, and what they wrote is durable on a majority."""

    results: list[Result]
    version: int  # Rises by one with each write to the account's group.
    time: int = 0  # The ledger time of a write, or of what a read saw.

    @staticmethod
    def of(reply: wire.Reply) -> "Committed":
        return Committed([Result.of(it) for it in reply.done.results], reply.version, reply.time)


@dataclass(frozen=True)
class Transacted:
    """A transaction ran in all its accounts."""

    time: int  # Its ledger time.
    legs: list[list[Result]]  # Those of each leg if it only read, and otherwise none.

    @staticmethod
    def of(reply: wire.Reply) -> "Transacted":
        legs = reply.done.results[0].legs
        return Transacted(reply.time, [[Result.of(it) for it in leg.results] for leg in legs])
