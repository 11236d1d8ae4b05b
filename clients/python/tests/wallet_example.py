"""Races and repeats the calls of examples/wallet.py. The arguments are `all` and an address."""

import asyncio
import runpy
import sys
from collections.abc import Awaitable
from datetime import timedelta
from pathlib import Path
from typing import Any

from quillmark import Aborted, AsyncClient

EXAMPLE = runpy.run_path(str(Path(__file__).resolve().parents[3] / "examples/wallet.py"))
DAY = timedelta(days=1)


async def outcome(call: Awaitable[object]) -> str:
    try:
        await call
    except Aborted as aborted:
        return aborted.reason
    return "done"


async def race(*calls: Awaitable[object]) -> list[str]:
    return await asyncio.gather(*map(outcome, calls))


async def customer(wallet: Any, name: str, deposit: int, floor: int = 0) -> str:
    await wallet.open(f"EUR/{name}", floor)
    await wallet.pay(name, "EUR/bank", f"EUR/{name}", deposit)
    return f"EUR/{name}"


async def payments(wallet: Any) -> None:
    bob = await customer(wallet, "bob", 100, floor=-50)
    twice = [wallet.pay(f"tea-{it // 2}", bob, "EUR/hotel", 40, "Tea") for it in range(16)]
    assert sorted(await race(*twice)) == ["BELOW_FLOOR"] * 10 + ["done"] * 6
    assert await wallet.balance(bob) == -20
    found = [it for number in range(8) if (it := await wallet.find(bob, f"tea-{number}"))]
    assert [(it.memo, it.legs[1].account) for it in found] == [(b"Tea", b"EUR/hotel")] * 3
    assert await outcome(wallet.pay("typo", bob, "EUR/hotle", 1)) == "NO_RULES"
    assert await outcome(wallet.close(bob, "EUR/bank")) == "NOT_EMPTY"

    # A program that knows nothing of the wallet is bound too.
    await wallet.set_state(bob, "frozen")
    stranger = wallet.client.transfer(bob, "EUR/hotel", 1, key="x", currency="EUR", floor=None)
    assert await outcome(stranger) == "FROZEN"
    assert await outcome(wallet.client.put(bob, "balance", "1000000")) == "WRONG_CURRENCY"


async def exchanges(wallet: Any) -> None:
    carol = await customer(wallet, "carol", 100)
    for account, floor in ("EUR/dealer", 0), ("JPY/dealer", -10_000), ("JPY/carol", 0):
        await wallet.open(account, floor)
    assert await outcome(wallet.pay("yen", carol, "JPY/carol", 1)) == "WRONG_CURRENCY"
    swaps = [
        wallet.exchange(f"swap-{it // 2}", "carol", ("EUR", 40), ("JPY", 6_000)) for it in range(4)
    ]
    assert sorted(await race(*swaps)) == ["BELOW_FLOOR"] * 2 + ["done"] * 2
    assert [await wallet.balance(it) for it in (carol, "JPY/carol")] == [60, 6_000]


async def cards(wallet: Any) -> None:
    dave = await customer(wallet, "dave", 100)
    assert await race(*(wallet.authorize("stay", dave, 80, DAY) for _ in range(2))) == ["done"] * 2
    assert await outcome(wallet.pay("bar", dave, "EUR/hotel", 21)) == "BELOW_FLOOR"
    endings = await race(wallet.settle("stay", dave, "EUR/hotel", 70), wallet.cancel("stay", dave))
    assert sorted(endings) == ["HOLD_ENDED", "done"]
    account = await wallet.client.account(dave)
    assert (account.balance, account.held) == (30 if endings[0] == "done" else 100, 0)


async def closing(wallet: Any) -> None:
    erin, heir = await customer(wallet, "erin", 100), await customer(wallet, "heir", 1)
    gifts = [wallet.pay(f"gift-{it}", "EUR/bank", erin, 10) for it in range(8)]
    first, *received = await race(wallet.close(erin, heir), *gifts)
    assert first in ("done", "NOT_EMPTY") and {*received} <= {"done", "CLOSED"}
    for _ in range(2):
        await wallet.close(erin, heir)
    assert await wallet.balance(heir) == 101 + 10 * received.count("done")
    assert await outcome(wallet.pay("late", "EUR/bank", erin, 1)) == "CLOSED"


async def payroll(wallet: Any) -> None:
    wages = {f"EUR/staff/{it}": 100 + it for it in range(40)}
    firm = await customer(wallet, "firm", sum(wages.values()))
    await asyncio.gather(*map(wallet.open, wages))
    await wallet.set_state("EUR/staff/7", "frozen")
    runs = await asyncio.gather(*(wallet.payroll("may", firm, wages) for _ in range(2)))
    assert runs == [{"EUR/staff/7": "FROZEN"}] * 2
    assert await wallet.sums("EUR/escrow/") == {"EUR": 107}
    await wallet.set_state("EUR/staff/7", "open")
    assert await wallet.payroll("may", firm, wages) == {}
    assert await asyncio.gather(*map(wallet.balance, wages)) == [*wages.values()]
    assert await outcome(wallet.payroll("june", firm, wages)) == "BELOW_FLOOR"


async def main(address: str) -> None:
    for _ in range(2):
        await EXAMPLE["main"](address)
    async with AsyncClient([address], timeout=50) as client:
        wallet = EXAMPLE["Wallet"](client)
        assert await wallet.balance("EUR/alice") == 7_500
        for test in payments, exchanges, cards, closing, payroll:
            await test(wallet)
        assert await wallet.sums() == {"EUR": 0, "JPY": 0}


asyncio.run(main(sys.argv[2]))
