"""Makes the calls of the conformance test: see crates/cli/tests/black_box/conformance/driver.rs."""

import asyncio
import json
import sys
from datetime import timedelta

import quillmark
from quillmark import ops


def data(it):
    return bytes(it) if isinstance(it, list) else it


def number(it):
    return None if it is None else int(it)


def op(kind, key, *rest):
    return getattr(ops, kind)(data(key), *map(number if kind == "add" else data, rest))


def leg(account, operations, *currency):
    return data(account), [op(*it) for it in operations], *currency


def results(found):
    return [[it.value, it.entries, it.more] for it in found]


def text(number):
    return None if number is None else str(number)


class Calls:
    client = None

    async def connect(self, addresses, milliseconds, certs):
        if self.client:
            await self.client.close()
        credentials = certs and quillmark.credentials(certs)
        self.client = quillmark.AsyncClient(addresses, credentials, milliseconds / 1000)
        await self.client.connect()

    async def get(self, account, key):
        return await self.client.get(data(account), data(key))

    async def get_at(self, account, key, time):
        return await self.client.get_at(data(account), data(key), int(time))

    async def put(self, account, key, value):
        await self.client.put(data(account), data(key), data(value))

    async def add(self, account, key, delta):
        return text(await self.client.add(data(account), data(key), int(delta)))

    async def execute(self, *given):
        return results((await self.client.execute(*leg(*given))).results)

    async def transact(self, legs, memo):
        return [*map(results, (await self.client.transact([leg(*it) for it in legs], memo)).legs)]

    async def transfer(self, key, payer, payee, amount, more):
        more["fees"] = [(data(account), int(fee)) for account, fee in more.get("fees", [])]
        more["also"] = [leg(*it) for it in more.get("also", [])]
        if "floor" in more:
            more["floor"] = number(more["floor"])
        if back := more.get("in_return"):
            back[2] = int(back[2])
        if hold := more.pop("hold", None):
            return text(
                (await self.client.capture(payer, hold, payee, int(amount), key=key, **more)).time
            )
        accounts = data(payer), data(payee)
        return text(
            (await self.client.transfer(*accounts, int(amount), key=data(key), **more)).time
        )

    async def repeat(self, key, payer, payee, amount):
        return text((await self.client.transfer(payer, payee, int(amount), key=key)).paid_at)

    async def payment(self, payer, key):
        if it := await self.client.payment(payer, key):
            legs = [[leg.account, leg.currency, text(leg.delta)] for leg in it.legs]
            return [text(it.time), it.memo, it.first_account, it.caller, legs]

    async def open_account(self, account, currency, floor):
        await self.client.open_account(account, currency, floor=number(floor))

    async def set_state(self, account, state):
        await self.client.set_rules(account, state=state)

    async def set_floor(self, account, floor):
        await self.client.set_rules(account, floor=number(floor))

    async def account(self, account):
        it = await self.client.account(account)
        return it and [it.currency, it.state, *map(text, (it.floor, it.balance, it.held))]

    async def hold(self, account, id, amount, currency, milliseconds):
        lifetime = timedelta(milliseconds=milliseconds)
        await self.client.hold(account, id, int(amount), currency=currency, lifetime=lifetime)

    async def void(self, account, id):
        await self.client.void(account, id)

    async def sum(self, prefix, key, time):
        it = await self.client.sum(prefix, key=key, at=number(time))
        sums = [[code, text(total), it.accounts[code]] for code, total in it.totals.items()]
        return [text(it.time), sums]

    async def now(self):
        return text(await self.client.now())

    async def accounts(self):
        return [it async for it in self.client.accounts()]

    async def scan(self, account, start, end, reverse):
        entries = self.client.scan(data(account), data(start), data(end), reverse=reverse)
        return [it async for it in entries]

    async def follow(self, start, through, *share):
        start = bytes(start) if isinstance(start, list) else int(start)
        batches = [it async for it in self.client.follow(start, through=int(through), share=share)]
        return [[it.account for batch in batches for it in batch.changes], [*batches[-1].cursor]]

    async def statement(self, account, after, through, reverse):
        period = {"after": number(after), "through": number(through), "reverse": reverse}
        lines = []
        async for change in self.client.statement(data(account), **period):
            keys = [[key, it.value, text(it.delta)] for key, it in change.keys.items()]
            lines.append([text(change.time), change.accounts, change.memo, keys])
        return lines


def details(error):
    match error:
        case quillmark.InsufficientFunds():
            return [text(error.balance)]
        case quillmark.KeyReused():
            return [error.current]
        case quillmark.Aborted():
            return [error.reason, error.leg, error.op, error.current]
    return []


def plain(data):
    try:
        return data.decode()
    except UnicodeDecodeError:
        return [*data]


async def obey(calls, id, is_brief, name, *given):
    try:
        ok = await getattr(calls, name)(*given)
        outcome = {"ok": None if is_brief else ok}
    except Exception as error:
        outcome = {"error": [type(error).__name__, *details(error)], "message": str(error)}
    print(json.dumps({"id": id, **outcome}, default=plain), flush=True)


async def main():
    calls, lines = Calls(), asyncio.StreamReader(limit=1 << 24)
    protocol = asyncio.StreamReaderProtocol(lines)
    await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, sys.stdin)
    async with asyncio.TaskGroup() as tasks:
        async for line in lines:
            tasks.create_task(obey(calls, *json.loads(line)))
    if calls.client:
        await calls.client.close()


asyncio.run(main())
