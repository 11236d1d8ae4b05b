"""Does the job of each of the eight recipes in TigerBeetle's documentation, in Quillmark's way.

docs/applications.md explains them, and lists what has no counterpart. The arguments are `all` and
an address.
"""

import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from functools import partial
from itertools import count

from quillmark import Aborted, Client, Leg, Op, ops

MOST = 2**63 - 1
DAY = timedelta(days=1)

client = Client([sys.argv[2]], timeout=50)
numbers = count()


def account(balance: int = 0, currency: str = "EUR", floor: int | None = 0) -> str:
    """A new account, whose money has come from outside."""
    name, world = f"account/{next(numbers)}", f"world/{currency}"
    client.transact(
        [
            (name, [ops.open_account(currency, floor), ops.add("balance", balance)], currency),
            (world, [ops.open_account(currency, None), ops.add("balance", -balance)], currency),
        ]
    )
    return name


def balances(*accounts: str) -> list[int]:
    read = client.transact([(it, [ops.get("balance")]) for it in accounts])
    return [int(leg[0].value or 0) for leg in read.legs]


def leg(name: str, delta: int, *then: Op, currency: str = "EUR") -> Leg:
    return name, [ops.add("balance", delta), *then], currency


def pay(payer: str, payee: str, amount: int, **more: object) -> None:
    client.transfer(payer, payee, amount, key=str(next(numbers)), currency="EUR", **more)


def outcome(call: Callable[..., object], *arguments: object, **named: object) -> str:
    try:
        call(*arguments, **named)
    except Aborted as aborted:
        return aborted.reason
    return "done"


def race(calls: list[Callable[[], object]]) -> list[str]:
    with ThreadPoolExecutor(len(calls)) as pool:
        return sorted(pool.map(outcome, calls))


def currency_exchange() -> None:
    """A dealer takes one currency and gives another. Its spread is a fee, so it shows apart."""
    euros, dealer_euros, spread = account(500), account(), account()
    yen, dealer_yen = account(0, "JPY"), account(40_000, "JPY")
    back = dealer_yen, yen, 32_000, "JPY"
    swap = partial(pay, euros, dealer_euros, 200, fees=[(spread, 3)], in_return=back)
    # The dealer has yen for only one, and the other must then take no euros either.
    assert race([swap, swap]) == ["BELOW_FLOOR", "done"]
    assert balances(euros, dealer_euros, spread, yen, dealer_yen) == [297, 200, 3, 32_000, 8_000]


def several_debits_and_credits() -> None:
    """Each account is a leg of one transaction, so none is needed in between."""
    ann, ben, shop, tax, tips = account(900), account(300), account(), account(), account()
    pay(ann, shop, 400, fees=[(tax, 80), (tips, 20)])
    client.transact([leg(ann, -100), leg(ben, -100), leg(shop, 200)])
    shared = [leg(ann, -60), leg(ben, -150), leg(shop, 170), leg(tax, 35), leg(tips, 5)]
    client.transact(shared)
    assert outcome(client.transact, shared) == "BELOW_FLOOR"
    assert balances(ann, ben, shop, tax, tips) == [240, 50, 770, 115, 25]


def debits_in_order_of_preference() -> None:
    """No request moves "as much as there is". So it reads, and starts again if that is outdated."""
    pockets, shop = [account(30), account(50), account(40)], account()

    def spend(amount: int) -> None:
        while True:
            legs, rest = [], amount
            for pocket, has in zip(pockets, balances(*pockets), strict=True):
                # The last is asked for all the rest, so that its floor declines a shortfall.
                part = rest if pocket == pockets[-1] else min(has, rest)
                steps = [ops.expect("balance", str(has)), ops.add("balance", -part)]
                legs.append((pocket, steps, "EUR"))
                rest -= part
            try:
                client.transact([*legs, leg(shop, amount)])
                return
            except Aborted as aborted:
                # Of several legs that fail, any may be named. So a shortfall is read again too.
                if aborted.reason != "MISMATCH" and sum(balances(*pockets)) < amount:
                    raise

    assert race([partial(spend, 45)] * 3) == ["BELOW_FLOOR", "done", "done"]
    assert balances(*pockets, shop) == [0, 0, 30, 90]


def closing_an_account() -> None:
    """One transaction empties and closes it, and is declined unless that leaves nothing."""
    saver, debtor, equity = account(70), account(-25, floor=None), account(floor=None)

    def close(name: str, left: int) -> None:
        client.transact([leg(name, -left, ops.set_rules(state="closed")), leg(equity, left)])

    [outdated] = balances(saver)
    pay(equity, saver, 5)
    assert outcome(close, saver, outdated) == "NOT_EMPTY"
    for name in saver, debtor:
        close(name, *balances(name))
        assert outcome(pay, equity, name, 1) == outcome(pay, name, equity, 1) == "CLOSED"
    assert balances(saver, debtor, equity) == [0, 0, 45]
    client.set_rules(saver, state="open")
    pay(equity, saver, 1)
    assert balances(saver) == [1]


def a_condition_on_a_balance() -> None:
    """Adding nothing, with a floor, tests any account's balance."""
    payer, payee, guarantor = account(100), account(), account(60)

    def has_at_least(name: str, amount: int) -> list[Leg]:
        return [(name, [ops.add("balance", 0, floor=amount)], "EUR")]

    # Each is made only while the payer has 80 beforehand.
    tested = partial(pay, payer, payee, 15, also=has_at_least(payer, 80))
    assert race([tested] * 4) == ["BELOW_FLOOR"] * 2 + ["done"] * 2
    for name, has in (payee, 30), (guarantor, 60):
        assert outcome(pay, payer, payee, 1, also=has_at_least(name, has + 1)) == "BELOW_FLOOR"
        pay(payer, payee, 1, also=has_at_least(name, has))
    assert balances(payer, payee, guarantor) == [68, 32, 60]


def at_most(limit: int) -> list[Op]:
    """Aborts as OVERFLOW if the balance exceeds `limit`, which must not be negative."""
    return [ops.add("balance", MOST - limit), ops.add("balance", limit - MOST)]


def an_invariant_for_one_transfer() -> None:
    """The account has no floor, but some transfers must not take it past zero, in either way."""
    loan, other = account(-40, floor=None), account(500)

    def repay(amount: int) -> None:
        client.transact([leg(other, -amount), leg(loan, amount, *at_most(0))])

    assert outcome(repay, 41) == "OVERFLOW"
    repay(40)
    pay(other, loan, 10)
    assert outcome(pay, loan, other, 11, floor=0) == "BELOW_FLOOR"
    pay(loan, other, 11)
    assert balances(loan, other) == [-1, 461]


def bounds_on_a_balance() -> None:
    """The lower bound is a rule. The upper one binds only the transactions that test it."""
    card, bank = account(20), account(floor=None)
    top_up = partial(client.transact, [leg(bank, -40), leg(card, 40, *at_most(100))])
    assert race([top_up] * 5) == ["OVERFLOW"] * 3 + ["done"] * 2
    assert outcome(pay, card, bank, 101) == "BELOW_FLOOR"
    lines = [it.keys[b"balance"] for it in client.statement(card)]
    assert [(it.delta, it.value) for it in lines] == [(20, b"20"), (40, b"60"), (40, b"100")]


def corrections() -> None:
    """History cannot be altered. A correction is a further entry, whose memo names the first."""
    buyer, shop, tax = account(1_000), account(), account()
    sale = partial(client.transfer, buyer, shop, 600, fees=[(tax, 60)], currency="EUR")
    made = sale(key="sale-9", memo="Sale 9")
    wrong = client.payment(buyer, "sale-9")
    once = ops.expect("corrected/sale-9", None), ops.put("corrected/sale-9", "")
    tenths = [leg(it.account, -it.delta // 10) for it in wrong.legs]
    tenths[0][1][:0] = once
    correct = partial(client.transact, tenths, memo="Correction of sale 9")
    assert race([correct] * 2) == ["MISMATCH", "done"]
    assert balances(buyer, shop, tax) == [406, 540, 54]
    lines = [(it.memo, it.keys[b"balance"].delta) for it in client.statement(shop)]
    assert lines[1:] == [(b"Sale 9", 600), (b"Correction of sale 9", -60)]
    assert client.get_at(shop, "balance", made.time) == b"600"


def rate_limits() -> None:
    """An allowance is a balance in a currency of its own. Each use is a hold, left to expire."""

    def use(allowance: str, amount: int, unit: str, window: timedelta = DAY) -> Leg:
        return allowance, [ops.hold(str(next(numbers)), amount, window)], unit

    def uses(times: int, *arguments: object) -> list[str]:
        return race([partial(client.transact, [use(*arguments)]) for _ in range(times)])

    calls, traffic = account(3, "calls"), account(1_000, "bytes")
    used = client.transact([use(calls, 3, "calls", timedelta(milliseconds=1))])
    while client.now() < used.time + 1_000_000:
        pass
    assert uses(5, calls, 1, "calls") == ["BELOW_FLOOR"] * 2 + ["done"] * 3
    assert uses(3, traffic, 400, "bytes") == ["BELOW_FLOOR"] + ["done"] * 2

    # A daily limit on spending: the payment and its hold are made together, or neither is.
    payer, shop, daily = account(90), account(), account(100, "allowance")

    def spend(amount: int) -> str:
        return outcome(pay, payer, shop, amount, also=[use(daily, amount, "allowance")])

    assert [spend(70), spend(25)] == ["done", "BELOW_FLOOR"]
    assert client.account(daily).held == 70
    pay(account(500), payer, 500)
    assert [spend(31), spend(30)] == ["BELOW_FLOOR", "done"]
    assert balances(payer, shop) == [490, 100]


for recipe in (
    currency_exchange,
    several_debits_and_credits,
    debits_in_order_of_preference,
    closing_an_account,
    a_condition_on_a_balance,
    an_invariant_for_one_transfer,
    bounds_on_a_balance,
    corrections,
    rate_limits,
):
    recipe()
assert {*client.sum().totals.values()} == {0}
client.close()
