"""Runs the documents' code, and races its recipes. The arguments are a test and an address."""

import re
import sys
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path
from types import ModuleType
from unittest import TestCase

from quillmark import Aborted, Account, InsufficientFunds, Invalid

ROOT = Path(__file__).resolve().parents[3]
raises = TestCase().assertRaises


def run(document, address):
    blocks = re.findall(r"^```python\n(.*?)^```", (ROOT / document).read_text(), re.M | re.S)
    assert blocks, document
    module = ModuleType("document")
    for block in blocks:
        exec(block.replace("127.0.0.1:7101", address), module.__dict__)
    return module


def race(calls):
    with ThreadPoolExecutor(len(calls)) as pool:
        return [pool.submit(*call) for call in calls]


def readmes(address):
    for document in "README.md", "clients/python/README.md":
        run(document, address)


def recipes(address):
    guide = run("docs/applications.md", address)
    guide.balance = lambda account: int(guide.client.get(account, "balance") or 0)
    for recipe in holder, refunds, months:
        guide.client.transfer("bank", recipe.__name__, 1000, key=recipe.__name__, floor=None)
        recipe(guide, recipe.__name__)
        assert sum(map(guide.balance, guide.client.accounts())) == 0
        guide.copy_changes(guide.warehouse, None, guide.client.now())
        newest = "SELECT account, balance FROM lines ORDER BY time, id"
        for account, balance in dict(guide.warehouse.execute(newest)).items():
            assert int(balance) == guide.balance(account)


def holder(guide, name):
    client, payer, day, captures = guide.client, f"eur/{name}", timedelta(days=1), 0
    hold = partial(client.hold, payer, currency="EUR", lifetime=day)

    def capture(id, amount):
        client.capture(payer, id, "eur/hotel", amount, currency="EUR", key=id)

    client.open_account(payer, "EUR")
    client.transfer("eur/bank", payer, 1000, currency="EUR", key=name)
    hold("later", 100)
    for number in range(9):
        id = f"race/{number}"
        [it.result() for it in race([(hold, id, 50)] * 2)]
        order = number % 2 * 2 - 1
        endings = race(([(capture, id, 30), (client.void, payer, id)] * 2)[::order])[::order]
        reasons = [it.exception() and it.exception().reason for it in endings]
        assert reasons in ([None, "HOLD_ENDED"] * 2, ["HOLD_ENDED", None] * 2), reasons
        captures += reasons[0] is None
    for amount in 0, -1:
        raises(Invalid, capture, "later", amount)
    raises(Aborted, capture, "later", 101)
    raises(Aborted, client.void, payer, "never")
    raises(InsufficientFunds, hold, "large", 901)
    raises(Aborted, hold, "later", 1)
    hold("brief", 1, lifetime=timedelta(microseconds=1))
    while client.now() < int(client.get(payer, "quillmark/hold/brief").split()[3]):
        pass
    with raises(Aborted) as late:
        capture("brief", 1)
    assert late.exception.reason == "HOLD_EXPIRED"
    assert client.account(payer) == Account("EUR", "open", 0, 1000 - 30 * captures, 100)
    assert guide.balance("eur/hotel") == 1500 + 30 * captures


def refunds(guide, customer):
    guide.purchase("20", customer, "shop", 100)
    guide.purchase("20", customer, "shop", 100)
    calls = race([(guide.refund, f"race/{it}", "20", customer, "shop", 30) for it in range(20)])
    assert [type(it.exception()) for it in calls].count(Aborted) == 17
    for made in (number for number, it in enumerate(calls) if not it.exception()):
        guide.refund(f"race/{made}", "20", customer, "shop", 30)
    raises(Aborted, guide.refund, "other", "20", customer, "hotel", 1)
    assert guide.balance(customer) == 990
    for refund_id, order in ("r1", "21"), ("r1", "22"), ("a/r1", "23"), ("r1", "23/a"):
        guide.purchase(order, customer, "shop", 100)
        guide.refund(refund_id, order, customer, "shop", 100)
        assert guide.balance(customer) == 990


def months(guide, account):
    """Each month is made to begin at the very time of a payment."""
    times = [guide.client.transfer(account, "shop", it, key=str(it)).time for it in range(1, 6)]
    firsts = [datetime(*it, 1, tzinfo=UTC) for it in [(2025, 12), (2026, 1), (2026, 2)]]
    assert guide.monthly_statement(account, 2025, 12) == (0, [], 0)
    guide.ledger_time = dict(zip(firsts, times[::2], strict=True)).__getitem__
    for first, expected in zip(firsts, [(1000, [-1, -2], 997), (997, [-3, -4], 990)], strict=False):
        opening, lines, closing = guide.monthly_statement(account, first.year, first.month)
        assert (opening, [it.keys[b"balance"].delta for it in lines], closing) == expected


globals()[sys.argv[1]](*sys.argv[2:])
