"""One process of load: `load.py FOLDER NAME`. It follows the files that the run leaves there."""

import asyncio
import gc
import json
import random
import sys
from collections.abc import Iterable
from functools import partial
from pathlib import Path
from subprocess import PIPE
from typing import Any

import workload
from api import SECOND, Message, now
from client import Client, Pipe

BUSY_ACCOUNTS = {*workload.MERCHANTS, *workload.BANKS, workload.FEES, b"free/merchant"}


async def connect(root: Path, name: str, links: int = 2) -> tuple[Client, Any]:
    plan = json.loads((root / "plan.json").read_text())
    addresses = {int(node): it for node, it in plan["addresses"].items()}
    client = Client(addresses, plan["groups"], root / name, links)
    if plan["pipe"] and name in ("load-1", "flood"):
        line = [plan["pipe"], *addresses.values()]
        process = await asyncio.create_subprocess_exec(*line, stdin=PIPE, stdout=PIPE)
        client.pipe = Pipe(client, process)
    return client, plan


async def insist(client: Client, requests: Iterable[Message]) -> None:
    """Repeats each request, under a new id, until it has been answered."""
    left = dict(enumerate(requests))
    while left:
        for number, it in [*left.items()]:
            call = client.prepare(it.SerializeToString(), it.account, True, 5)
            call.then = partial(left.pop, number)
            client.send(call)
        for _ in range(30):
            await asyncio.sleep(0.1 if left else 0)


async def open_accounts(root: Path) -> None:
    client, _ = await connect(root, "openings")
    await asyncio.sleep(0.5)
    await insist(client, workload.openings())
    await insist(client, workload.deposits())
    await client.close()


def begin(client: Client, request: Message) -> None:
    first = request.ops[0]
    legs = first.transact.legs or [request]
    kinds = {it.WhichOneof("kind") for it in legs[0].ops}
    is_write = not kinds <= {"get", "scan", "statement", "get_account"}
    luck = random.random()
    seconds = 4.0 if luck > 0.1 else random.choice([-3, -0.2, 0.01, 0.05, 0.3, 1, 20, 45])
    call = client.prepare(request.SerializeToString(), request.account, is_write, seconds)
    client.send(call)
    if not is_write:
        return
    luck = random.random()
    if luck < 0.02:  # Two copies race.
        client.send(call, random.choice([0, *client.nodes]))
    elif luck < 0.05:  # A copy comes late, perhaps after a failover or a jump of the clocks.
        client.loop.call_later(random.random() ** 2 * 25, client.send, call)
    account = random.choice(legs).account
    if random.random() < (0.005 if account in BUSY_ACCOUNTS else 0.05):
        call.then = lambda _: begin(client, workload.read_of(account))


async def steady(root: Path, name: str) -> None:
    client, plan = await connect(root, name)
    mix = workload.Workload(plan["fast"])
    last, owed = now(), 0.0
    while not (root / "stop").exists():
        # Most clients' clocks go with most nodes'. The other client's stays right.
        if name == "load-0":
            client.skew = float((root / "skew").read_text() or 0)
        await asyncio.sleep(0.008)
        rate = plan["rate"] / (20 if (root / "ease").exists() else 1)
        owed, last = min(owed + (now() - last) / SECOND * rate, 300), now()
        for wait, request in mix.draw(int(owed) if client.open < 1200 else 0):
            if wait:
                client.loop.call_later(wait, begin, client, request)
            else:
                begin(client, request)
        owed %= 1
    await client.close()


async def flood(root: Path, name: str) -> None:
    """For each line of input, sends requests as fast as it can, and ignores every window."""
    client, _ = await connect(root, name, links=4)
    client.unary_share = 0.005
    while line := await asyncio.to_thread(sys.stdin.readline):
        kind, count = line.split()
        client.pipe_share = random.choice([0, 0, 1])
        requests = [workload.flood_request(kind) for _ in range(1000)]
        bodies = [(it.SerializeToString(), it.account) for it in requests]
        for it in bodies[:300]:  # These find the leaders.
            client.send(client.prepare(*it, True, 2))
        await asyncio.sleep(0.2)
        seconds = random.choice([1.5, 3, 8])
        calls = [client.prepare(*it, True, seconds) for it in random.choices(bodies, k=int(count))]
        for number, call in enumerate(calls):
            call.tries = random.choice([4, 6, 6, 6])  # Most get no second try.
            client.send(call)
            if number % 4000 == 0:
                await asyncio.sleep(0)
    await client.close()


if __name__ == "__main__":
    gc.set_threshold(100_000)
    folder, own = Path(sys.argv[1]), sys.argv[2]
    asyncio.run(flood(folder, own) if own == "flood" else steady(folder, own))
