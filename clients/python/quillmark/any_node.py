"""Calls that any node can answer."""

import asyncio
import math
import random
import time
from collections import deque
from collections.abc import Callable
from contextlib import aclosing
from dataclasses import dataclass
from typing import Generic

import grpc
from google.protobuf.message import Message

from . import errors
from .node import CLUSTER_HEADER, M, Node, has_trailer
from .routing import Map

# About how long it waits before it asks a node again.
PAUSE_SECONDS = 0.1
# How often it looks whether the client has been closed.
POLL_SECONDS = 0.1
# Every other node would say the same.
FINAL = {
    grpc.StatusCode.INVALID_ARGUMENT: errors.Invalid,
    grpc.StatusCode.PERMISSION_DENIED: errors.Denied,
    grpc.StatusCode.OUT_OF_RANGE: errors.TooOld,
}


@dataclass
class Question(Generic[M]):
    method: str
    request: Message
    reply: type[M]
    # What each node has on the next, or a quarter of the time left if that is less.
    head_start: float = math.inf

    async def ask(
        self,
        ways: list[str | Node],
        credentials: grpc.ChannelCredentials | None,
        known: Callable[[], Map],
        timeout: float,
    ) -> tuple[str, M]:
        """Goes round the addresses and connections until one answers, and says which did."""
        turns, end, next_at = deque(ways), time.monotonic() + timeout, 0.0
        calls: dict[asyncio.Task[M], str | Node] = {}
        problems: dict[str | Node, BaseException] = {}
        met_member = False

        async def call(way: str | Node) -> M:
            nonlocal met_member
            if way in problems:
                await asyncio.sleep(PAUSE_SECONDS * random.uniform(0.5, 1.5))
            if isinstance(way, Node):
                return await way.ask(self.method, self.request, self.reply, timeout)
            async with aclosing(Node(way, credentials, known().cluster)) as node:
                try:
                    return await node.ask(self.method, self.request, self.reply, timeout)
                except grpc.RpcError as error:
                    met_member |= node.is_connected and not has_trailer(error, CLUSTER_HEADER)
                    raise

        def is_supplanted() -> bool:
            strangers = (has_trailer(it, CLUSTER_HEADER) for it in problems.values())
            return any(strangers) and not met_member

        try:
            while (now := time.monotonic()) < end:
                known()
                if turns and now >= next_at:
                    way = turns.popleft()
                    calls[asyncio.create_task(call(way))] = way
                    next_at = now + min(self.head_start, (end - now) / 4)
                wait = min((next_at if turns else end) - now, POLL_SECONDS)
                done, _ = await asyncio.wait(calls, timeout=wait, return_when="FIRST_COMPLETED")
                for task in done:
                    way, next_at = calls.pop(task), 0.0
                    # gRPC cancels the calls of a channel that is closed.
                    error = ConnectionError("closed") if task.cancelled() else task.exception()
                    if error is None:
                        return _address(way), task.result()
                    if isinstance(error, grpc.aio.AioRpcError) and error.code() in FINAL:
                        raise FINAL[error.code()](error.details())
                    problems[way] = error
                    if isinstance(way, str):
                        turns.append(way)
                if len(problems) == len(ways) and is_supplanted():
                    break
        finally:
            for task in calls:
                task.cancel()
            await asyncio.gather(*calls, return_exceptions=True)
        if is_supplanted():
            raise errors.OtherCluster("only another cluster answers at this client's addresses")
        why = "".join(f"; {_address(way)}: {explain(it)}" for way, it in problems.items())
        raise errors.NotRun(f"no node answered {self.method} in {timeout} s{why}")


def explain(error: BaseException) -> object:
    return error.details() if isinstance(error, grpc.aio.AioRpcError) else error


def _address(way: str | Node) -> str:
    return way if isinstance(way, str) else way.address
