"""What callers pass. Its arguments are a test's name, and a node's address."""

import array
import asyncio
import sqlite3
import sys
import threading
from decimal import Decimal
from unittest import TestCase

from quillmark import AsyncClient, Client, ops

raises = TestCase().assertRaisesRegex
NO_DATA = [None, 7, 1.5, True, ["k"], {}]
NO_INTEGERS = [1.0, 2.5, Decimal(3), True, "4", b"5", array.array("b", [1])]


def wrong_types(address):
    guard = [ops.expect("entry/17", None), ops.put("entry/17", "salary")]
    with Client([address], timeout=30) as client:
        cases = [
            ("key", NO_DATA, ops.get),
            ("key", NO_DATA, ops.delete),
            ("key", NO_DATA, lambda it: ops.put(it, "v")),
            ("key", NO_DATA, lambda it: ops.add(it, 1)),
            ("key", NO_DATA, lambda it: ops.expect(it, None)),
            ("key", NO_DATA, lambda it: client.get("bob", it)),
            ("value", NO_DATA, lambda it: client.put("bob", "k", it)),
            ("value", NO_DATA[1:], lambda it: ops.expect("k", it)),
            ("start", NO_DATA, ops.scan),
            ("end", NO_DATA, lambda it: ops.scan(end=it)),
            ("limit", [None, *NO_INTEGERS], lambda it: ops.scan(limit=it)),
            ("reverse", [None, "no", 2], lambda it: ops.scan(reverse=it)),
            ("delta", [None, *NO_INTEGERS], lambda it: ops.add("balance", it)),
            ("delta", [None, *NO_INTEGERS], lambda it: client.add("bob", "balance", it)),
            ("floor", NO_INTEGERS, lambda it: client.add("bob", "balance", 1, it)),
            ("account", NO_DATA, lambda it: client.execute(it, guard)),
            ("operations", [None, "", guard[1]], lambda it: client.execute("bob", it)),
            (
                "an operation",
                [None, guard, {"add": {"key": b"balance", "delta": None}}],
                lambda it: client.execute("bob", [*guard, it]),
            ),
            ("timeout", ["5", True], lambda it: client.execute("bob", guard, it)),
            ("timeout", [None, "5"], lambda it: Client([address], timeout=it)),
            ("credentials", ["certs", 30], lambda it: Client([address], it)),
        ]
        for name, values, call in cases:
            for value in values:
                with raises(TypeError, f"^{name} must be", msg=repr(value)):
                    call(value)
        with raises(TypeError, "delta must be int, not NoneType"):
            client.execute("bob", (it or ops.add("balance", it) for it in [*guard, None]))
        with raises(ValueError, "NaN"):
            client.execute("bob", guard, float("nan"))
        with raises(ValueError, "range"):
            client.add("bob", "balance", 2**63)
        with raises(TypeError, "delta must be int"):
            asyncio.run(AsyncClient([address]).add("bob", "balance", None))

        assert client.execute("bob", [ops.scan()]).results[0].entries == []
        client.execute("bob", [*guard, ops.add("balance", 2500)])
        assert client.get("bob", "balance") == b"2500"


def generators(address):
    with Client([address], timeout=30) as client:
        mine = threading.local()
        mine.key = "usd"
        client.execute("a", (ops.add(getattr(mine, "key", "eur"), it) for it in [7]))
        client.execute("b", (ops.put(key, client.get("a", key)) for key in ["usd"]))
        rows = sqlite3.connect(":memory:").execute("select 'gbp', 9")
        client.execute("b", (ops.add(*row) for row in rows))
        entries = client.execute("b", [ops.scan()]).results[0].entries
        assert entries == [(b"gbp", b"9"), (b"usd", b"7")], entries


async def awaited_later(address):
    async with AsyncClient([address], timeout=30) as client:
        calls, reused = [], []
        for key in "eur", "usd":
            reused[:] = [ops.add(key, 1)]
            calls.append(client.execute("a", reused))
            calls.append(client.execute("a", (ops.add(key, it) for it in [10])))
        await asyncio.gather(*calls)
        assert [await client.get("a", key) for key in ("eur", "usd")] == [b"11", b"11"]


if outcome := globals()[sys.argv[1]](*sys.argv[2:]):
    asyncio.run(outcome)
