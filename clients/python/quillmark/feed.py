"""The change feed, from whichever node answers."""

import asyncio
import time
from collections.abc import Callable
from dataclasses import dataclass

import grpc

from . import arguments, errors
from . import quillmark_pb2 as wire
from .history import EARLIEST, Change, Time, ledger_time, may_be_rounded
from .node import CLUSTER_HEADER, Node, has_trailer

# A node sends a batch every second.
SILENCE_SECONDS = 3.0
PAUSE_SECONDS = 0.2
# Every other node would say the same.
FINAL = {
    grpc.StatusCode.OUT_OF_RANGE: errors.TooOld,
    grpc.StatusCode.FAILED_PRECONDITION: errors.CursorVoid,
    grpc.StatusCode.INVALID_ARGUMENT: errors.Invalid,
    grpc.StatusCode.PERMISSION_DENIED: errors.Denied,
}


@dataclass(frozen=True)
class Batch:
    """Some changes, or none. A change may come again, and each account's come in order."""

    changes: list[Change]
    watermark: int  # Every change up to this time has now come.
    cursor: bytes  # Store it once the changes are dealt with.


class Feed:
    """A feed that is being read. `nodes` gives those to try, or raises to end the search."""

    def __init__(
        self,
        nodes: Callable[[], list[Node]],
        timeout: float,
        start: Time | bytes,
        through: Time | None,
        share: tuple[int, int],
    ) -> None:
        place, count = (arguments.integer("share", it) for it in share)
        if count < 1 or not 0 <= place <= count:
            raise ValueError(f"there is no share {place} of {count}")
        place = (place - 1) % count
        first, end = (-(-(it << 64) // count) for it in (place, place + 1))
        self._request = wire.FollowRequest(first_hash=first, last_hash=end - 1)
        if isinstance(start, bytes):
            self._request.cursor = start
        else:
            # Other changes may share a rounded date. They may come again, but must not be skipped.
            self._request.after = ledger_time(start) - (1000 if may_be_rounded(start) else 0)
        if through is not None:
            self._request.through = max(ledger_time(through), EARLIEST)
        self._nodes, self._timeout, self.has_more = nodes, timeout, True
        self._node: Node | None = None
        self._stream: grpc.aio.UnaryStreamCall[wire.FollowRequest, wire.ChangeBatch] | None = None

    async def next(self) -> Batch:
        end, nodes = time.monotonic() + self._timeout, self._nodes()
        while True:
            self._node = node = self._node or nodes.pop()
            try:
                async with asyncio.timeout(SILENCE_SECONDS):
                    return await self._receive(node)
            except (grpc.RpcError, OSError) as error:
                await self.aclose()
                is_ours = not has_trailer(error, CLUSTER_HEADER)
                if isinstance(error, grpc.aio.AioRpcError) and is_ours and error.code() in FINAL:
                    raise FINAL[error.code()](error.details()) from None
                if not nodes and time.monotonic() > end:
                    raise errors.NotRun("no node gives the feed") from error
            if not nodes:
                await asyncio.sleep(PAUSE_SECONDS)
                nodes = self._nodes()

    async def _receive(self, node: Node) -> Batch:
        self._stream = self._stream or await node.follow(self._request, SILENCE_SECONDS)
        batch = await self._stream.read()
        if not isinstance(batch, wire.ChangeBatch):
            raise ConnectionError("the stream has ended")
        self._request.cursor = batch.cursor
        self.has_more = not 0 < self._request.through <= batch.watermark
        return Batch([Change.of(it) for it in batch.changes], batch.watermark, batch.cursor)

    async def aclose(self) -> None:
        node, self._node, self._stream = self._node, None, None
        if node:
            await node.aclose()
