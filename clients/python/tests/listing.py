"""Lists accounts. Its arguments are a test's name, and a node's address."""

import asyncio
import socket
import sys
from unittest import TestCase

from quillmark import AsyncClient, Client, Closed, Invalid, ops

raises = TestCase().assertRaisesRegex
NAMES = sorted([b"\xff\x00", *(b"account-%d" % it for it in range(1100))])


async def fill_and_list(address):
    async with AsyncClient([address], timeout=30) as client:
        assert [it async for it in client.accounts()] == []
        await asyncio.gather(*(client.put(it, "k", "v") for it in [*NAMES, "emptied"]))
        await client.execute("emptied", [ops.delete("k")])
        assert sorted([it async for it in client.accounts()]) == NAMES


def pages(address):
    asyncio.run(fill_and_list(address))
    with Client([address], timeout=30) as client, socket.socket() as down:
        assert client.list_accounts()[1] is not None
        # The node that it asked last has gone.
        down.bind(("127.0.0.1", 0))
        finder = client._inner._discovery
        finder._answered = f"127.0.0.1:{down.getsockname()[1]}"
        finder.latest = {finder._answered}
        assert sorted(client.accounts()) == NAMES
        with raises(Invalid, "page token"):
            client.list_accounts(b"?")
        with raises(TypeError, "token must be bytes"):
            client.list_accounts(None)
    with raises(Closed, "closed"):
        next(client.accounts())


globals()[sys.argv[1]](*sys.argv[2:])
