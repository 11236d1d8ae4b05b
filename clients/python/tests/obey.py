"""For each line `KEY ACCOUNT...` of its input, puts that key in all those accounts at once.

It prints their outcomes as a line of JSON. For the line `?` it lists the accounts.
Its arguments are its timeout, and then its seeds.
If `CERTS` names a directory, it uses TLS. `DETOURS` may give other addresses for some nodes, as `1=HOST:PORT 2=HOST:PORT`.
"""

import asyncio
import json
import os
import sys

from quillmark import AsyncClient, Error, NotRun, link, ops, routing, tls

# So that a small burst fills a link, however slow the machine is.
link.MAX_REQUESTS = 100
# So that a node which is silent in a handshake must be noticed in some other way.
tls.HANDSHAKE_SECONDS = 3_600
CONNECTING_SECONDS = 30
DETOURS = dict(pair.split("=") for pair in os.environ.get("DETOURS", "").split())
read_map = routing.Map.__init__


def read_map_with_detours(self: routing.Map, pages: list) -> None:
    read_map(self, pages)
    self.addresses |= {int(node): address for node, address in DETOURS.items()}


routing.Map.__init__ = read_map_with_detours


async def put(client: AsyncClient, account: str, key: str, timeout: float) -> str:
    try:
        await client.execute(account, [ops.put(key, "x")], timeout)
        return "done"
    except Error as error:
        return type(error).__name__


async def accounts(addresses: tuple[str, ...]) -> list[str] | None:
    """By a client of its own, which has the default timeout."""
    try:
        async with AsyncClient(addresses) as client:
            return [name.decode() async for name in client.accounts()]
    except NotRun:
        return None


async def main(timeout: str, *addresses: str) -> None:
    credentials = tls.credentials(os.environ["CERTS"]) if "CERTS" in os.environ else None
    async with AsyncClient(addresses, credentials, CONNECTING_SECONDS) as client:
        while line := await asyncio.to_thread(sys.stdin.readline):
            key, *names = line.split()
            if key == "?":
                print(json.dumps(await accounts(addresses)), flush=True)
                continue
            outcomes = await asyncio.gather(*(put(client, it, key, float(timeout)) for it in names))
            print(json.dumps(outcomes), flush=True)


asyncio.run(main(*sys.argv[1:]))
