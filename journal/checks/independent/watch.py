"""Follows the feed, and asks for times and sums: `watch.py FOLDER`."""

import json
import random
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import grpc
from api import CHANNEL_OPTIONS, Log, Message, now, pb


class Calls:
    def __init__(self, addresses: dict[int, str]) -> None:
        self.channels: dict[int, Any] = {
            node: grpc.insecure_channel(it, CHANNEL_OPTIONS) for node, it in addresses.items()
        }

    def channel(self, node: int = 0) -> Any:
        return self.channels[node or random.choice([*self.channels])]

    def ask(self, method: str, request: Message, node: int = 0, seconds: float = 6) -> bytes:
        call = self.channel(node).unary_unary(f"/quillmark.v1.{method}")
        return bytes(call(request.SerializeToString(), timeout=seconds))

    def stream(self, method: str, request: Message, seconds: float) -> Iterator[bytes]:
        call = self.channel().unary_stream(f"/quillmark.v1.{method}")
        yield from call(request.SerializeToString(), timeout=seconds)

    def insist(self, method: str, request: Message) -> bytes:
        for _ in range(60):
            with suppress(grpc.RpcError):
                return self.ask(method, request)
            time.sleep(0.5)
        return self.ask(method, request)

    def histories(self, accounts: list[bytes], through: int) -> Iterator[tuple[bytes, list[bytes]]]:
        def pages(account: bytes) -> list[bytes]:
            query, found = pb.Statement(through=through, limit=1000), []
            while True:
                request = pb.Request(account=account, ops=[pb.Op(statement=query)])
                reply = pb.Reply.FromString(self.insist("Ledger/Execute", request))
                page = reply.done.results[0].statement
                found += [it.SerializeToString() for it in page.changes]
                if not page.more:
                    return found
                query.after = page.changes[-1].time

        with ThreadPoolExecutor(6) as pool:
            yield from zip(accounts, pool.map(pages, accounts), strict=True)


def follow(calls: Calls, root: Path) -> None:
    """Changes nodes every few seconds, and goes on until it has passed the time in `end`."""
    log, request, watermark = Log(root / "feed"), pb.FollowRequest(after=0), 0
    while not (root / "end").exists() or watermark < int((root / "end").read_text()):
        log.add("stream")
        try:
            for data in calls.stream("Changes/Follow", request, random.uniform(2, 8)):
                log.add("batch", now(), data)
                batch = pb.ChangeBatch.FromString(data)
                request.cursor, watermark = batch.cursor, batch.watermark
        except grpc.RpcError as error:
            log.add("feed error", error.code().name, error.details())
            time.sleep(0.2)
    log.flush()


def ask_now(calls: Calls, log: Log) -> None:
    sent = now()
    reply = pb.NowReply.FromString(calls.ask("Changes/Now", pb.NowRequest()))
    log.add("now", sent, now(), reply.time)


def ask_sum(calls: Calls, log: Log) -> None:
    request, sent = pb.SumRequest(prefix=random.choice([b"", b"", b"eur/m", b"eur/p1"])), now()
    while (reply := pb.SumReply.FromString(calls.ask("Accounts/Sum", request))).next_page_token:
        request.page_token = reply.next_page_token
    sums = {it.currency: (int(it.sum), it.accounts) for it in reply.sums}
    log.add("sum", sent, now(), reply.time, request.prefix, sums)
    time.sleep(0.7)


def repeat(ask: Callable[[Calls, Log], None], calls: Calls, path: Path) -> None:
    log = Log(path)
    while not path.with_name("stop").exists():
        with suppress(grpc.RpcError):
            ask(calls, log)
        time.sleep(random.random() * 0.4)
    log.flush()


def main(root: Path) -> None:
    plan = json.loads((root / "plan.json").read_text())
    calls = Calls({int(node): it for node, it in plan["addresses"].items()})
    for number, ask in enumerate([ask_now, ask_now, ask_now, ask_sum]):
        threading.Thread(target=repeat, args=(ask, calls, root / f"watch-{number}")).start()
    follow(calls, root)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
