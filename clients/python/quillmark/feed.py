"""The change feed, from whichever node answers."""

import asyncio
import time
from collections.abc import Callable
from dataclasses import dataclass, replace

import grpc

from . import arguments, errors
from . import quillmark_pb2 as wire
from .history import EARLIEST, Change, Time, ledger_time
from .names import lookup_seconds
from .node import CLUSTER_HEADER, Node, has_trailer
from .patience import Patience

# A node sends a batch every second.
SILENCE_SECONDS = 3.0
PAUSE_SECONDS = 0.2
SUPPLANTED = (
    "only another cluster answers at these addresses, as after a restore; "
    "reconcile, and begin again with a new client and no cursor"
)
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


@dataclass
class Search:
    """For a node that gives the feed. It goes round all of them."""

    end: float
    untried: list[Node]
    has_begun: bool = False  # Whether a node has failed.
    # Whether a node of this cluster has been met in this round, and whether one of another has.
    has_met_member: bool = False
    has_met_stranger: bool = False


class Feed:
    """A feed being read. `nodes` gives those to try after an address, or raises to end it."""

    def __init__(
        self,
        nodes: Callable[[str], list[Node]],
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
            self._request.after = ledger_time(start)
        if through is not None:
            self._request.through = max(ledger_time(through), EARLIEST)
        self._nodes, self._timeout, self.has_more = nodes, timeout, True
        self._node: Node | None = None
        self._stream: grpc.aio.UnaryStreamCall[wire.FollowRequest, wire.ChangeBatch] | None = None
        self._patience, self._watermark = Patience(), -1
        self._address = ""  # That of the last stream.
        # It lasts until the watermark rises, since a node that is cut off still sends some batches.
        self._search: Search | None = None

    async def next(self) -> Batch:
        fresh = self._round(time.monotonic() + self._timeout)
        search, self._search = self._search or fresh, None
        while True:
            self._node = node = self._node or search.untried.pop(0)
            try:
                batch = await self._receive(node)
            except (grpc.RpcError, OSError) as error:
                is_ours = not has_trailer(error, CLUSTER_HEADER)
                search.has_met_member |= is_ours and node.is_connected
                search.has_met_stranger |= not is_ours
                await self.aclose()
                if isinstance(error, grpc.aio.AioRpcError) and is_ours and error.code() in FINAL:
                    raise FINAL[error.code()](error.details()) from None
                search.has_begun = True
                if search.untried:
                    continue
                if search.has_met_stranger and not search.has_met_member:
                    raise errors.CursorVoid(SUPPLANTED) from None
                if time.monotonic() > search.end:
                    raise errors.NotRun("no node gives the feed") from error
            else:
                if search.has_begun and batch.watermark <= self._watermark:
                    self._search, search.has_met_member = search, True
                self._watermark, self._address = batch.watermark, node.address
                return batch
            await asyncio.sleep(PAUSE_SECONDS)
            search = replace(self._round(search.end), has_begun=True)

    def _round(self, end: float) -> Search:
        return Search(end, self._nodes(self._address))

    async def _receive(self, node: Node) -> Batch:
        if not self._stream:
            seconds = SILENCE_SECONDS + lookup_seconds(node.address)
            async with asyncio.timeout(seconds):
                stream = await node.follow(self._request, seconds)
                await stream.initial_metadata()
            self._stream = stream
        self._patience.begin_wait(0, time.monotonic())
        limit = self._patience.for_probe(SILENCE_SECONDS)
        try:
            async with asyncio.timeout(limit):
                batch = await self._stream.read()
        except TimeoutError:
            self._patience.back_off(limit, time.monotonic())
            raise
        if not isinstance(batch, wire.ChangeBatch):
            raise ConnectionError("the stream has ended")
        self._patience.note_replies(batch.ByteSize(), time.monotonic())
        self._request.cursor = batch.cursor
        self.has_more = not 0 < self._request.through <= batch.watermark
        return Batch([Change.of(it) for it in batch.changes], batch.watermark, batch.cursor)

    async def aclose(self) -> None:
        node, self._node, self._stream = self._node, None, None
        if node:
            await node.aclose()
