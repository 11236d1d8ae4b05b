"""Transfers and statements. Its arguments are a test's name, and a node's address."""

import asyncio
import os
import pickle
import signal
import sys
from datetime import UTC, datetime, timedelta, timezone
from decimal import Decimal
from itertools import pairwise
from unittest import TestCase
from unittest.mock import Mock

from quillmark import (
    AsyncClient,
    Client,
    Closed,
    InsufficientFunds,
    Invalid,
    KeyReused,
    NotRun,
    NotYet,
    OutcomeUnknown,
    TooOld,
    ops,
)
from quillmark import quillmark_pb2 as wire
from quillmark.history import Change, Pages

raises = TestCase().assertRaisesRegex


def mistakes(address):
    with Client([address], timeout=30) as client:

        def pay(amount=5, payee="b", **options):
            return client.transfer("a", payee, amount, **{"key": "k", "floor": None, **options})

        credit = [ops.add("balance", 1)]
        for kind, words, call in [
            (Invalid, "positive", lambda: pay(0)),
            (Invalid, "positive", lambda: pay(-5)),
            (Invalid, "positive", lambda: pay(fees=[("f", -1)])),
            (Invalid, "add up", lambda: pay(2**63 - 1, fees=[("f", 1)])),
            (Invalid, "differ", lambda: pay(payee=b"a")),
            (Invalid, "idempotency key", lambda: pay(key="")),
            (Invalid, "idempotency key", lambda: pay(key="k" * 249)),
            (Invalid, "memo", lambda: pay(memo="m" * 1025)),
            (TypeError, "amount must be int", lambda: pay(5.0)),
            (TypeError, "amount must be int", lambda: pay(Decimal(5))),
            (TypeError, "amount must be int", lambda: pay(True)),
            (TypeError, "key must be", lambda: pay(key=None)),
            (TypeError, "each of fees", lambda: pay(fees=("ab", 1))),
            (TypeError, "not dict", lambda: client.transact({"a": credit})),
            (Invalid, "same account", lambda: client.transact([("a", credit)] * 2)),
            (Invalid, "needs a leg", lambda: client.transact([])),
            (TypeError, "time", lambda: client.get_at("a", "k", None)),
            (ValueError, "time zone", lambda: client.get_at("a", "k", datetime(2026, 1, 1))),
            (InsufficientFunds, "has 0", lambda: client.transfer("a", "b", 1, key="k")),
        ]:
            with raises(kind, words) as caught:
                call()
            assert str(pickle.loads(pickle.dumps(caught.exception))) == str(caught.exception)
        assert list(client.accounts()) == []
        assert pay().time
        with raises(KeyReused, "5 to b"):
            pay(6)
        client.put("b", "balance", "no number")
        assert pay().time is None
        client._inner._timeout = 3
        with raises(NotYet, "future"):
            client.get_at("a", "balance", datetime.now(UTC) + timedelta(days=1))


async def fill_and_read(address):
    async with AsyncClient([address], timeout=50) as client:
        for _ in range(11):
            legs = [("shop", [ops.add("balance", 1)])]
            await asyncio.gather(*(client.transact(legs, b"\xff") for _ in range(100)))
        return [it async for it in client.statement("shop")]


def dates(client, lines):
    """A date that is given back skips none of the lines that share it."""
    [first, second] = next(it for it in pairwise(lines) if it[0].date == it[1].date)
    exact, zone = first.date, timezone(timedelta(hours=8))
    assert type(exact) is datetime and exact.tzinfo == UTC
    for date in exact, pickle.loads(pickle.dumps(exact)):
        assert next(client.statement("shop", after=date)) == second
        assert client.get_at("shop", "balance", date) == first.keys[b"balance"].value
    for date in datetime.fromisoformat(exact.isoformat()), exact.astimezone(zone):
        TestCase().assertRaisesRegex(Invalid, "several", next, client.statement("shop", after=date))
        assert not [it for batch in client.follow(date, through=date) for it in batch.changes]
    before = datetime.fromisoformat(exact.isoformat()) - timedelta(microseconds=1)
    batches = client.follow(before, through=second.time)
    assert first in [it for batch in batches for it in batch.changes]
    cursor = next(client.follow(first.time)).cursor
    TestCase().assertRaises(Invalid, next, client.follow(cursor, through=first.time // 10**9))
    earlier = lines[0].date - timedelta(microseconds=1)
    assert [*client.statement("shop", after=earlier)] == lines


def expired(address, through, last):
    """History has expired through a whole microsecond, and one change has followed."""
    tick, last = timedelta(microseconds=1), int(last)
    date = datetime.fromtimestamp(0, UTC) + int(through) // 1000 * tick
    with Client([address], timeout=30) as client:
        batches = client.follow(date, through=last)
        assert {it.time for batch in batches for it in batch.changes} == {last}
        TestCase().assertRaises(TooOld, list, client.follow(date - tick, through=last))


async def begin_after(date, lines_with_it):
    """A stand-in for a node says what lines the date has."""

    async def send(request):
        wanted, page = request.ops[0].statement, wire.StatementResult()
        if wanted.through:
            page.changes.extend(lines_with_it())
        return wire.Reply(done=wire.Done(results=[wire.OpResult(statement=page)]))

    return await Pages("shop", date, None).next(send)


def dates_of_tied_and_expired_lines():
    line = wire.Change(time=1_800_000_000_000_000_500)
    date = Change.of(line).date
    assert asyncio.run(begin_after(date, lambda: [line])) == []
    TestCase().assertRaisesRegex(
        Invalid, "several", asyncio.run, begin_after(date, lambda: [line] * 2)
    )
    assert asyncio.run(begin_after(date.astimezone(UTC), Mock(side_effect=TooOld()))) == []


def pages(address):
    dates_of_tied_and_expired_lines()
    lines = asyncio.run(fill_and_read(address))
    assert [int(it.keys[b"balance"].value) for it in lines] == [*range(1, 1101)]
    with Client([address], timeout=30) as client:
        assert [*client.statement("shop", reverse=True)] == lines[::-1]
        dates(client, lines)
        reading = client.statement("shop")
        first, last = next(reading), client.execute("shop", [ops.delete("balance")]).time
        assert [first, *reading] == lines
        [deleted] = client.statement("shop", after=lines[-1].time)
        assert (deleted.time, deleted.keys[b"balance"].value) == (last, None)
        times = 0, last - 1, deleted.date
        assert [client.get_at("shop", "balance", it) for it in times] == [None, b"1100", None]


def repeat(address):
    """Rust has made this transfer."""
    with Client([address], timeout=30) as client:
        fees = [("tax", 2), ("fees, \\é", 1)]
        assert client.transfer("alice", "shop", 30, key="order", fees=fees).time is None


async def pay_with_little_patience(address):
    async with AsyncClient([address], timeout=30) as client:

        async def insist(key):
            for power in range(20):
                try:
                    timeout = 0.0002 * 2**power
                    return await client.transfer("a", "b", 1, key=key, floor=None, timeout=timeout)
                except (OutcomeUnknown, NotRun) as error:
                    errors.add(type(error))

        errors = set()
        assert all(await asyncio.gather(*(insist(str(it // 2)) for it in range(200))))
        assert errors and await client.get("b", "balance") == b"100"


def timeouts(address):
    asyncio.run(pay_with_little_patience(address))


async def read_shares(address, through):
    async with AsyncClient([address], timeout=30) as client:
        feeds = (client.follow(0, through=through, share=(it, 3)) for it in (1, 2, 3))
        return [it for feed in feeds async for batch in feed for it in batch.changes]


def feed(*nodes):
    """Each is an address and a process. The one that gives the feed is paused."""
    processes = dict(it.split("=") for it in nodes)
    with Client([*processes], timeout=30) as client:
        batches, seen = client.follow(0), {}
        next(batches)
        giver = int(processes[batches.gi_frame.f_locals["feed"]._node.address])
        os.kill(giver, signal.SIGSTOP)
        last = max(client.transfer(it, "shop", 1, key="k", floor=None).time for it in "abcdef")
        for batch in batches:
            seen |= {(it.account, it.request_id): it for it in batch.changes}
            if batch.watermark >= last:
                break
        os.kill(giver, signal.SIGCONT)
        shared = asyncio.run(read_shares(next(iter(processes)), last))
        assert len(seen) == 12 and seen == {(it.account, it.request_id): it for it in shared}
        with raises(Invalid, "cursor"):
            next(client.follow(b"?"))
    with raises(Closed, "closed"):
        next(batches)


globals()[sys.argv[1]](*sys.argv[2:])
