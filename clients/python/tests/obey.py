"""For each line `KEY ACCOUNT...` of its input, puts that key in all those accounts at once.

It prints their outcomes as a line of JSON. Its arguments are its timeout, and then its seeds.
"""

import asyncio
import json
import sys

from quillmark import AsyncClient, Error, link

# So that a small burst fills a link, however slow the machine is.
link.MAX_REQUESTS = 100


async def put(client: AsyncClient, account: str, key: str) -> str:
    try:
        await client.put(account, key, "x")
        return "done"
    except Error as error:
        return type(error).__name__


async def main(timeout: str, *addresses: str) -> None:
    async with AsyncClient(addresses, timeout=float(timeout)) as client:
        while line := await asyncio.to_thread(sys.stdin.readline):
            key, *accounts = line.split()
            outcomes = await asyncio.gather(*(put(client, account, key) for account in accounts))
            print(json.dumps(outcomes), flush=True)


asyncio.run(main(*sys.argv[1:]))
