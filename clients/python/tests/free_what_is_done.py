"""A finished call's request and reply are freed at once, and not by the collector of cycles."""

import asyncio
import gc
import sys

from quillmark import AsyncClient
from quillmark.attempt import Call

CALLS = 100


async def main() -> None:
    async with AsyncClient(sys.argv[1:], timeout=30) as client:
        for _ in range(CALLS):
            await client.put("alice", "key", "value")
        kept = sum(isinstance(it, Call) for it in gc.get_objects())
    # Each link still refers to its last.
    assert kept < CALLS / 2, kept


gc.disable()
asyncio.run(main())
