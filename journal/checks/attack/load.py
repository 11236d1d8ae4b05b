"""The clients. Each process writes what it sent and what it was told, as lines of JSON."""

import asyncio
import itertools
import json
import random
import sys
import time
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from datetime import timedelta
from pathlib import Path
from typing import Any

from quillmark import AsyncClient, Change, errors, ops

Row = dict[str, Any]
PAYERS = [f"payer-{it}" for it in range(240)]
POOR = PAYERS[:24]  # They often run out of money.
WARM = [f"warm-{it}" for it in range(12)]
TWINS = ["left", "right"]  # They are only ever credited together, and equally.
HOT = [*TWINS, "fees", "shop"]  # The shop is also debited, frozen and held.
PLAIN = [f"plain-{it}" for it in range(40)]  # These have no rules.
EURO = ["bank", *PAYERS, *WARM, *HOT]
ACCOUNTS = [*EURO, "usd-bank", "plain-bank", "plain-shop", *PLAIN]


def line_of(change: Change) -> Row:
    keys = {
        key.decode(): [it.value and it.value.decode(), it.delta] for key, it in change.keys.items()
    }
    return {
        "account": change.account.decode(),
        "time": change.time,
        "request": change.request_id.hex(),
        "memo": change.memo.decode(),
        "first": change.first_account.decode(),
        "keys": keys,
    }


class Load:
    def __init__(self, client: AsyncClient, root: Path, name: str) -> None:
        self.client, self.root, self.name = client, root, name
        self.record = (root / f"record-{name}.jsonl").open("w")
        self.numbers = itertools.count()
        self.paid: list[tuple[str, str]] = []
        self.focus: list[str] = PAYERS

    def fresh(self) -> str:
        return f"{self.name}.{next(self.numbers)}"

    async def call(self, row: Row, action: Awaitable[Row]) -> Row:
        row["start"] = time.monotonic()
        try:
            row |= {"outcome": "ok"} | await action
        except errors.Aborted as it:
            current = it.current and it.current.decode()
            row |= {"outcome": "declined", "reason": it.reason, "leg": it.leg, "current": current}
        except errors.OutcomeUnknown:
            row["outcome"] = "unknown"
        except errors.Error as it:
            row |= {"outcome": "refused", "reason": type(it).__name__}
        row["end"] = time.monotonic()
        print(json.dumps(row), file=self.record)
        return row

    async def pay(
        self,
        payer: str,
        credits: list[tuple[str, int]],
        currency: str | None = "EUR",
        hold: tuple[str, bool] | None = None,
    ) -> None:
        """Sometimes sends two calls with one key at once, and usually repeats one that failed."""
        key, (payee, amount), fees = self.fresh(), credits[0], credits[1:]
        legs = {payer: -sum(it for _, it in credits), **dict(credits)}

        async def send(memo: str) -> Row:
            rest: Row = {"key": key, "fees": fees, "memo": memo, "currency": currency}
            rest["timeout"] = random.choice([0.3, 2, 5, 5])
            if hold:
                rest["keep_rest"] = hold[1]
                paid = await self.client.capture(payer, hold[0], payee, amount, **rest)
            else:
                rest |= {"floor": None} if payer.endswith("bank") else {}
                paid = await self.client.transfer(payer, payee, amount, **rest)
            return {"outcome": "ok" if paid.time else "repeat", "time": paid.paid_at}

        async def once() -> Row:
            row: Row = {"kind": "write", "memo": self.fresh(), "key": key, "legs": legs}
            return await self.call(row | {"currency": currency, "hold": hold}, send(row["memo"]))

        row = (await asyncio.gather(once(), once()))[0] if random.random() < 0.03 else await once()
        while row["outcome"] in ("unknown", "refused") and random.random() < 0.6:
            row = await once()
        if random.random() < 0.02:
            self.paid.append((payer, key))
            await once()

    async def change(self, account: str, op: ops.Op, about: Row) -> Row:
        row: Row = {"kind": "write", "memo": self.fresh(), "legs": {account: None}, **about}

        async def send() -> Row:
            leg = account, [op], "EUR" if "places" in about else ""
            return {"time": (await self.client.transact([leg], row["memo"])).time}

        return await self.call(row, send())

    def payer(self) -> str:
        return random.choice(self.focus if random.random() < 0.6 else PAYERS)

    def credits(self) -> list[tuple[str, int]]:
        amount, draw = random.randint(1, 100), random.random()
        if draw < 0.35:
            return [(it, amount) for it in TWINS]
        return [("shop" if draw < 0.75 else random.choice(WARM), amount), ("fees", 1)]

    async def hold(self) -> None:
        account = random.choice([*POOR, *POOR, self.payer(), *["shop"] * (random.random() < 0.5)])
        name, amount, seconds = self.fresh(), random.randint(50, 300), random.uniform(0.02, 1.5)
        op = ops.hold(name, amount, timedelta(seconds=seconds))
        await self.change(account, op, {"places": name, "amount": amount})

        async def use() -> None:
            await asyncio.sleep(random.choice([0, seconds, random.uniform(0, seconds)]))
            if random.random() < 0.15:
                await self.change(account, ops.release(name), {"voids": name})
            elif account not in dict(credits := self.credits()):
                await self.pay(account, credits, hold=(name, random.random() < 0.7))

        await asyncio.gather(*(use() for _ in range(5)))

    async def write(self) -> None:
        draw, amount = random.random(), random.randint(1, 100)
        if draw < 0.78:
            await self.pay(self.payer(), self.credits())
        elif draw < 0.92:
            await self.pay(random.choice(PLAIN), [("plain-shop", amount)], None)
        elif draw < 0.94:
            await self.pay("shop", [(self.payer(), amount)])
        elif draw < 0.942:
            await self.pay("shop", [("bank", amount * 150)])
        elif draw < 0.965:
            await self.pay("bank", [(random.choice(POOR), amount * 4)])
        elif draw < 0.975:
            payer, currency = random.choice([("usd-bank", "USD"), ("plain-bank", None)])
            await self.pay(payer, [(random.choice(HOT), amount)], currency)
        elif draw < 0.985:
            await self.pay(random.choice(POOR), [(random.choice(PAYERS[24:]), amount)])
        else:
            await self.hold()

    async def freeze(self, account: str) -> None:
        states: list[ops.State] = [random.choice(["frozen", "frozen", "no-debits"]), "open"]
        await self.change(account, ops.set_rules(state=states[0]), {"state": states[0]})
        await asyncio.sleep(random.uniform(0, 0.2))
        for _ in range(20):
            row = await self.change(account, ops.set_rules(state=states[1]), {"state": "open"})
            if row["outcome"] == "ok":
                break

    async def read(self) -> None:
        client, draw = self.client, random.random()
        account = random.choice([*HOT, *TWINS, "plain-shop", self.payer(), random.choice(WARM)])

        async def get() -> Row:
            return {"values": {account: int(await client.get(account, "balance") or 0)}}

        async def get_both() -> Row:
            both = await client.transact([(it, [ops.get("balance")]) for it in TWINS])
            values = [int(it[0].value or 0) for it in both.legs]
            return {"values": dict(zip(TWINS, values, strict=True))}

        async def newest() -> Row:
            async for it in client.statement(account, after=time.time_ns() - 10**8, reverse=True):
                if b"balance" in it.keys:
                    value = int(it.keys[b"balance"].value or 0)
                    return {"values": {account: value}, "line": line_of(it)}
            return {"values": {}}

        async def now() -> Row:
            return {"time": await client.now()}

        async def past(at: int) -> Row:
            return {"value": int(await client.get_at(account, "balance", at) or 0)}

        async def total() -> Row:
            sums = await client.sum()
            return {"time": sums.time, "totals": sums.totals}

        async def find(payer: str, key: str) -> Row:
            found = await client.payment(payer, key)
            return {"line": found and line_of(found)}

        if draw < 0.45:
            await self.call({"kind": "read"}, get())
        elif draw < 0.48:
            await self.call({"kind": "read"}, get_both())
        elif draw < 0.68:
            await self.call({"kind": "read"}, newest())
        elif draw < 0.83:
            if at := (await self.call({"kind": "now"}, now())).get("time"):
                await self.call({"kind": "past", "account": account, "time": at}, past(at))
        elif draw < 0.88:
            await self.call({"kind": "sum"}, total())
        elif self.paid:
            payer, key = self.paid.pop()
            await self.call({"kind": "find", "key": key}, find(payer, key))

    async def repeat(self, rate: float, action: Callable[[], Coroutine[Any, Any, None]]) -> None:
        """At most a second's worth is open at once."""
        tasks: set[asyncio.Task[None]] = set()
        due = time.monotonic()
        while not (self.root / "stop").exists():
            due = max(due, time.monotonic() - 0.1)
            while due < time.monotonic():
                due += random.expovariate(rate)
                if len(tasks) < max(rate, 4):
                    tasks.add(task := asyncio.create_task(action()))
                    task.add_done_callback(tasks.discard)
            await asyncio.sleep(0.004)
        await asyncio.gather(*tasks)

    async def follow(self) -> None:
        start: int | bytes = 0
        watermark, end = 0, self.root / "end"
        while not (end.exists() and watermark >= int(end.read_text())):
            with suppress(errors.NotRun):
                async for batch in self.client.follow(start):
                    start, watermark = batch.cursor, batch.watermark
                    row = {"watermark": watermark, "lines": [*map(line_of, batch.changes)]}
                    print(json.dumps({"kind": "feed", **row}), file=self.record)
                    if end.exists() and watermark >= int(end.read_text()):
                        break


async def main(root: Path, name: str) -> None:
    plan = json.loads((root / "plan.json").read_text())
    async with AsyncClient(plan["addresses"]) as client:
        load = Load(client, root, name)
        load.focus = plan["focus"]
        if name == "feed":
            with suppress(errors.CursorVoid):
                await load.follow()
        else:
            await asyncio.gather(
                load.repeat(plan["rate"], load.write),
                load.repeat(plan["reads"], load.read),
                load.repeat(0.2, lambda: load.freeze("shop")),
                load.repeat(1, lambda: load.freeze(random.choice(POOR + WARM))),
            )
        load.record.close()


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1]), sys.argv[2]))
