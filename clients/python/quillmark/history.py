"""Ledger times, and an account's history."""

import time
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta, timezone

from . import arguments, errors
from . import quillmark_pb2 as wire
from .ops import Send

Time = int | datetime

EPOCH = datetime.fromtimestamp(0, UTC)
PAGE_CHANGES = 1000
# Before every write. On the wire, 0 would leave the choice of a time to the node.
EARLIEST = 1


class _UtcName(str):
    """The name of the time zone of a change's date, in which that keeps its ledger time.

    Many changes may share one microsecond, and sqlite3 would refuse a subclass of `datetime`.
    """

    nanoseconds: int


def _date_of(nanoseconds: int) -> datetime:
    name = _UtcName("UTC")
    name.nanoseconds = nanoseconds
    date = EPOCH + timedelta(microseconds=-(-nanoseconds // 1000))
    return date.replace(tzinfo=timezone(timedelta(0), name))


def _exact_time(date: datetime) -> int | None:
    """`None` unless it is a change's date. One that is calculated from that keeps its zone."""
    name = date.tzname()
    if isinstance(name, _UtcName) and date == _date_of(name.nanoseconds):
        return name.nanoseconds
    return None


def _width(when: object) -> int:
    """How many times it could be the date of. One from a database has been rounded."""
    if not isinstance(when, datetime):
        return 0
    return 1 if _exact_time(when) else 1000 if when.microsecond else 0


def ledger_time(when: Time) -> int:
    """Nanoseconds since 1970. A `datetime` must have a time zone."""
    if isinstance(when, datetime):
        if when.utcoffset() is None:
            raise ValueError(f"{when} needs a time zone, such as datetime.UTC")
        when = _exact_time(when) or (when - EPOCH) // timedelta(microseconds=1) * 1000
    nanoseconds = arguments.integer("a time that is no datetime", when)
    if not 0 <= nanoseconds < 1 << 64:
        raise ValueError("a time must lie between 1970 and 2554")
    return nanoseconds


@dataclass(frozen=True)
class KeyChange:
    """What one write did to one key."""

    value: bytes | None  # What it held afterwards, such as the running balance.
    delta: int | None  # What was added, if that was all that was done to it.


def _added(key: wire.KeyChange) -> int | None:
    if key.HasField("delta"):
        return key.delta
    return key.delta_sum if key.HasField("delta_sum") else None


@dataclass(frozen=True)
class ChangedLeg:
    """One account that a transaction changed."""

    account: bytes
    delta: int | None  # What was added to its balance, if that was all that was done to it.
    currency: str = ""


@dataclass(frozen=True)
class Change:
    """What one write did to one account."""

    account: bytes
    time: int
    request_id: bytes  # With `time`, it is the same in all the accounts of one transaction.
    accounts: int  # How many the write changed.
    memo: bytes
    keys: dict[bytes, KeyChange]
    first_account: bytes = b""  # That of a transaction's first leg, such as the payer.
    caller: str = ""  # Whose certificate made the write.
    legs: tuple[ChangedLeg, ...] = ()  # Only the change of `first_account` lists them.

    @property
    def date(self) -> datetime:
        """Its time in UTC, rounded up to a microsecond. Any call takes it for just that time."""
        return _date_of(self.time)

    @staticmethod
    def of(it: wire.Change) -> "Change":
        keys = {
            key.key: KeyChange(
                key.value if key.HasField("value") else None,
                _added(key),
            )
            for key in it.keys
        }
        legs = tuple(
            ChangedLeg(leg.account, leg.delta if leg.HasField("delta") else None, leg.currency)
            for leg in it.legs
        )
        parties = it.first_account, it.caller, legs
        return Change(it.account, it.time, it.request_id, it.accounts, it.memo, keys, *parties)


class Pages:
    """A statement that is being read. All its pages cover the period that the first one did."""

    def __init__(
        self, account: object, after: Time | None, through: Time | None, reverse: object = False
    ) -> None:
        self._account = arguments.data("account", account)
        self._after, self._through = (
            0 if it is None else max(ledger_time(it), EARLIEST) for it in (after, through)
        )
        self._reverse = arguments.instance("reverse", reverse, bool)
        self._width = _width(after)
        self._last_id: bytes | None = None  # Set if the last page ended within one time.
        self.has_more = True

    async def next(self, send: Send) -> list[Change]:
        if self._width:
            # History may have been expired through that very date.
            with suppress(errors.TooOld):
                of_date = Pages(self._account, self._after - self._width, self._after)
                if len(await of_date.next(send)) > 1:
                    raise errors.Invalid("several lines have that date: give a `time` as `after`")
            self._width = 0
        wanted = wire.Statement(
            limit=PAGE_CHANGES,
            reverse=self._reverse,
            may_split=True,
            after_request_id=self._last_id,
        )
        page = await self._ask(send, wanted)
        self._last_id = page.changes[-1].request_id if page.is_split else None
        self.has_more = page.more
        if page.more and self._reverse:
            self._after = max(page.after, EARLIEST)
            self._through = page.changes[-1].time - (0 if page.is_split else 1)
        elif page.more:
            self._after, self._through = page.changes[-1].time, page.through
        return [Change.of(it) for it in page.changes]

    async def last_value(self, send: Send, key: object) -> bytes | None:
        """What the key held at the end of the period."""
        page = await self._ask(send, wire.Statement(keys=[arguments.data("key", key)]))
        return page.values[0].value if page.values else None

    async def last_change(self, send: Send, key: bytes) -> Change | None:
        """The change that gave the key its value, or `None` if it has none."""
        page = await self._ask(send, wire.Statement(keys=[key], of_key=True, limit=1, reverse=True))
        if page.values and not page.changes:
            raise errors.TooOld("the key exists, but the change that wrote it has expired")
        return Change.of(page.changes[0]) if page.values else None

    async def _ask(self, send: Send, wanted: wire.Statement) -> wire.StatementResult:
        wanted.after, wanted.through = self._after, self._through
        try:
            reply = await send(arguments.request(self._account, [wire.Op(statement=wanted)]))
        except errors.Busy:
            if max(self._after, self._through) <= time.time_ns():
                raise
            raise errors.NotYet("that time is still in the future") from None
        return reply.done.results[0].statement
