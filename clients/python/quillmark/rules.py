"""Accounts with rules, and their holds. Each of these calls is safe to repeat after any error."""

from dataclasses import dataclass
from datetime import timedelta

from . import arguments, errors, ops
from . import quillmark_pb2 as wire
from .ops import Data, Send, State


@dataclass(frozen=True)
class Account:
    """An account's rules and its money, at one instant."""

    currency: str
    state: State
    floor: int | None
    balance: int
    held: int  # The part of the balance that open holds have reserved.


async def read(send: Send, account: Data) -> Account | None:
    try:
        reply = await send(arguments.request(account, [wire.Op(get_account=wire.GetAccount())]))
    except errors.Aborted as aborted:
        if aborted.reason == "NO_RULES":
            return None
        raise
    it = reply.done.results[0].account
    state = next(name for name, number in ops.STATES.items() if number == it.state)
    floor = it.floor if it.HasField("floor") else None
    return Account(it.currency, state, floor, it.balance, it.held)


async def hold(
    send: Send, account: Data, id: Data, amount: int, currency: str, lifetime: timedelta
) -> None:
    try:
        await send(
            arguments.transaction([(account, [ops.hold(id, amount, lifetime)], currency)], b"")
        )
    except errors.Aborted as aborted:
        if aborted.reason == "BELOW_FLOOR":
            raise errors.InsufficientFunds(aborted.reason, 0, aborted.current, 0) from None
        if aborted.reason != "HOLD_EXISTS" or int(_record(aborted)[1]) != amount:
            raise
        # A repeat is recognised before the currency is checked.
        found = await read(send, account)
        if not found or found.currency != currency:
            raise


async def void(send: Send, account: Data, id: Data) -> None:
    try:
        await send(arguments.transaction([(account, [ops.release(id)])], b""))
    except errors.Aborted as aborted:
        was_voided = aborted.reason == "HOLD_ENDED" and _record(aborted)[0] == b"voided"
        if not was_voided and aborted.reason != "HOLD_EXPIRED":
            raise


def _record(aborted: errors.Aborted) -> list[bytes]:
    """The state, the amount, what has been captured and the expiry of the hold that declined it."""
    return (aborted.current or b"").split()
