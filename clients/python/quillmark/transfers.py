"""Payments that are safe to repeat at any time."""

from dataclasses import dataclass, field
from types import EllipsisType

from . import arguments, errors, ops
from .history import Change, Pages
from .ops import Data, Send

BALANCE = b"balance"
RULES = b"quillmark/rules"
# The payer keeps each idempotency key under this, with the terms of its transfer.
KEYS = b"payment/"
KEY_BYTES = 256 - len(KEYS)


@dataclass(frozen=True)
class Paid:
    """A transfer has been made, exactly once."""

    time: int | None  # Its ledger time, or `None` if an earlier call with the same key made it.
    # Its time, whichever call made it. `None` if that history has expired, or was not read in time.
    paid_at: int | None = field(default=None, compare=False)


def _stored_key(key: object) -> bytes:
    given = arguments.data("key", key)
    if not 0 < len(given) <= KEY_BYTES:
        raise errors.Invalid(f"an idempotency key must be 1 to {KEY_BYTES} bytes")
    return KEYS + given


async def find(send: Send, payer: object, key: object) -> Change | None:
    return await Pages(payer, None, None).last_change(send, _stored_key(key))


class Transfer:
    """The arguments of `transfer`, checked and copied."""

    def __init__(
        self,
        key: object,
        payer: object,
        credits: list[tuple[bytes, object]],
        floor: int | EllipsisType | None,
        memo: object,
        also: object,
        *,
        currency: str | None,
        hold: tuple[bytes, bool] | None = None,
        in_return: tuple[Data, Data, int, str] | None = None,
    ) -> None:
        """`credits` has the payee's, and then the fees. `hold` is an id, and `keep_rest`."""
        currency = "" if currency is None else arguments.instance("currency", currency, str)
        if floor is ...:
            floor = None if currency else 0
        self._key, payer = _stored_key(key), arguments.data("payer", payer)
        amounts = [(account, arguments.integer("an amount", it)) for account, it in credits]
        amounts[1:] = sorted(amounts[1:])
        total = sum(amount for _, amount in amounts)
        if any(amount <= 0 for _, amount in amounts):
            raise errors.Invalid("an amount must be positive")
        if total >= 1 << 63:
            raise errors.Invalid("the amounts must add up to less than 2^63")
        posts = {payer: ops.add(BALANCE, -total, floor)}
        posts |= {account: ops.add(BALANCE, amount) for account, amount in amounts}
        if len(posts) <= len(amounts):
            raise errors.Invalid("the payer, the payee and each fee's account must differ")

        currencies = dict.fromkeys(posts, currency)
        terms = [(b"%d to" % amount, account) for account, amount in amounts]
        terms += [(b"of hold", hold[0])] if hold else []
        if in_return is not None:
            giver, taker, back, other = _checked_return(in_return)
            if giver == taker or giver in posts or taker in posts:
                raise errors.Invalid("the accounts of an exchange must differ")
            posts |= {giver: ops.add(BALANCE, -back), taker: ops.add(BALANCE, back)}
            currencies |= {giver: other, taker: other}
            terms += [(b"for %d to" % back, taker), (b"from", giver)]

        self._terms = _terms(terms)
        legs: dict[bytes, list[ops.Op]] = {account: [] for account in posts}
        legs[payer] += [ops.expect(self._key, None), ops.put(self._key, self._terms)]
        for leg in arguments.legs("also", also):
            legs.setdefault(leg.account, []).extend(leg.ops)
            currencies[leg.account] = currencies.get(leg.account) or leg.currency
        legs[payer] += [ops.release(hold[0], total, hold[1])] if hold else []
        self._debit = len(legs[payer])
        for account, post in posts.items():
            legs[account].append(post)
        self._request = arguments.transaction(
            [(*it, currencies[it[0]]) for it in legs.items()], memo
        )

    async def make(self, send: Send) -> Paid:
        try:
            time = (await send(self._request)).time
        except errors.Aborted as aborted:
            terms = await self._earlier_terms(aborted, send)
            if terms == self._terms:
                first = await self._earlier_change(send)
                differs = (
                    self._differs_in_currency(first)
                    if first
                    else await self._names_another_currency(send)
                )
                if not differs:
                    return Paid(None, first.time if first else None)
            if terms is not None:
                raise errors.KeyReused("MISMATCH", 0, terms, 0) from None
            if (aborted.leg, aborted.op, aborted.reason) == (0, self._debit, "BELOW_FLOOR"):
                raise errors.InsufficientFunds(
                    aborted.reason, aborted.op, aborted.current, 0
                ) from None
            raise
        return Paid(time, time)

    async def _earlier_change(self, send: Send) -> Change | None:
        try:
            return await Pages(self._request.account, None, None).last_change(send, self._key)
        except errors.Error:
            return None  # It is known to have been paid, which an error would hide.

    def _differs_in_currency(self, first: Change) -> bool:
        """The stored terms have no currency. A transfer may name none, as before rules existed."""
        named = {it.account: it.currency for it in self._request.ops[0].transact.legs}
        return any(
            it.currency and named.get(it.account, "") not in ("", it.currency) for it in first.legs
        )

    async def _names_another_currency(self, send: Send) -> bool:
        """An account's currency never changes, so no earlier transfer can have named another."""
        for leg in self._request.ops[0].transact.legs:
            if leg.currency:
                reply = await send(arguments.request(leg.account, [ops.get(RULES)]))
                rules = ops.Committed.of(reply).results[0].value
                if rules is not None and rules.split(b" ")[0] != leg.currency.encode():
                    return True
        return False

    async def _earlier_terms(self, aborted: errors.Aborted, send: Send) -> bytes | None:
        if aborted.leg == 0:
            return aborted.current if aborted.op == 0 else None
        # Of several legs that fail, any may be named. So this may be a repeat all the same.
        reply = await send(arguments.request(self._request.account, [ops.get(self._key)]))
        return ops.Committed.of(reply).results[0].value


def _checked_return(in_return: tuple[Data, Data, int, str]) -> tuple[bytes, bytes, int, str]:
    payer, payee, amount, currency = in_return
    if (amount := arguments.integer("an amount", amount)) <= 0:
        raise errors.Invalid("an amount must be positive")
    if not arguments.instance("currency", currency, str):
        raise errors.Invalid("an exchange must name its second currency")
    return arguments.data("payer", payer), arguments.data("payee", payee), amount, currency


def _terms(terms: list[tuple[bytes, bytes]]) -> bytes:
    """Such as `30 to shop, 1 to fees`. Every client of every release must write the same."""
    return b", ".join(
        b"%s %s" % (words, name.replace(b"\\", b"\\\\").replace(b",", b"\\,"))
        for words, name in terms
    )
