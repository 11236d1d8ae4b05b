"""One `Pipeline` stream to one node: batches what is sent, and keeps to the node's windows."""

import asyncio
import itertools
import random
import time
from collections import Counter, deque

import grpc

from . import quillmark_pb2 as wire
from .attempt import Attempt
from .names import lookup_seconds
from .node import REFUSAL_TRAILER, RELAY_HEADER, Node
from .patience import Patience

# Batches stop growing here. A node answers none of one before it has all, and meanwhile seems silent.
BATCH_BYTES = 32 << 10
MAX_REQUESTS = 16_384
WINDOW_SECONDS = 1.0
# A node is silent after so many ticks with requests waiting on it and no reply. Counting ticks, not
# time, keeps a client that was itself held up from blaming anyone.
TICK_SECONDS, SILENT_TICKS = 0.05, 5
PROBE_SECONDS = 1.0
# With TLS, a connection takes three round trips before a probe can leave.
CONNECT_SECONDS = 4.0
RECONNECT_SECONDS = 0.1
# The pause grows fourfold up to this while a node has no room, as each try costs a handshake.
LONGEST_BUSY_SECONDS = 6.0
# Well within the calls that a node allows a connection, so that probes get through.
MAX_RELAYS = 128


class Link:
    """A link that is not trusted should get no requests. It probes its node until it is, or ends."""

    def __init__(
        self, node: Node, is_trusted: bool, is_busy: bool = False, patience: Patience | None = None
    ):
        self.node, self.is_trusted, self.patience = node, is_trusted, patience or Patience()
        self.patience.end_wait()
        self.is_busy = is_busy  # Whether the node had no room for the latest stream.
        self.takes_relays = False  # Whether it then said that it would, through other nodes.
        self.retry_at: float | None = None  # Once it has ended.
        self._busy_seconds = RECONNECT_SECONDS  # The least pause, should it be refused.
        self._replied_at = 0.0
        self._latest_answered = 0  # The greatest tag.
        self._tags = itertools.count(1)
        self._ready: deque[Attempt] = deque()
        self._held: dict[int, deque[Attempt]] = {}
        self._sent: dict[int, Attempt] = {}
        self._in_flight: Counter[int] = Counter()
        self._windows: dict[int, tuple[int, float]] = {}
        self._count = 0
        self._relays: dict[asyncio.Task[None], Attempt] = {}
        self._wakeup = asyncio.Event()
        self._used = asyncio.Event()
        self._connected = asyncio.Event()
        self._silent_ticks = 0
        self.task = asyncio.create_task(self._run())
        self.task.add_done_callback(lambda _: self._end())

    @property
    def has_connected(self) -> bool:
        return self._connected.is_set()

    def successor(self, node: Node) -> "Link":
        """The next try, once this one has ended."""
        link = Link(node, False, self.is_busy, self.patience)
        if self.is_busy:
            link.takes_relays = self.takes_relays
            link._busy_seconds = min(4 * self._busy_seconds, LONGEST_BUSY_SECONDS)
        return link

    def close(self) -> None:
        if self.retry_at is None:
            self._end()
            self.task.cancel()

    def due(self, attempt: Attempt) -> float:
        """When a copy has been awaited for long enough. The time counts from when its turn came."""
        since = attempt.overtaken_at or max(attempt.began, self._replied_at)
        return since + self.patience.stretch(attempt.call.patience)

    def _end(self) -> None:
        pause = self._busy_seconds * random.uniform(1, 2) if self.is_busy else RECONNECT_SECONDS
        self.is_trusted, self.retry_at = False, time.monotonic() + pause
        for attempt in itertools.chain(self._ready, self._sent.values(), *self._held.values()):
            attempt.finish(None)
        for attempt in self._relays.values():
            attempt.finish(None)

    def relay(self, attempt: Attempt) -> None:
        """Sends it by `Execute`, for the node to forward."""
        self._used.set()
        if len(self._relays) >= MAX_RELAYS:
            return attempt.refuse_as_busy()
        task = asyncio.create_task(self._relay(attempt))
        self._relays[task] = attempt
        task.add_done_callback(self._relays.pop)
        attempt.reply.add_done_callback(lambda _: task.cancel())

    async def _relay(self, attempt: Attempt) -> None:
        await self._connected.wait()
        if not attempt.reply.done():
            attempt.was_sent = True
            reply = await self.node.relay(attempt.request)
            if reply.refusal.reason != wire.Refusal.OUTCOME_UNKNOWN:
                self._silent_ticks = 0
                self._note_replies(reply)
            attempt.finish(reply)

    def send(self, attempt: Attempt) -> None:
        self._used.set()
        if self._count >= MAX_REQUESTS:
            return attempt.refuse_as_busy()
        self._count += 1
        self._held.setdefault(attempt.group, deque()).append(attempt)
        self._release(attempt.group)
        if attempt.group in self._held:
            attempt.is_held = attempt.call.was_held = True

    def _release(self, group: int) -> None:
        window, until = self._windows.get(group, (MAX_REQUESTS, 0.0))
        if until < time.monotonic():
            window = MAX_REQUESTS
            self._windows.pop(group, None)
        held = self._held.get(group)
        while held and self._in_flight[group] < window:
            attempt = held.popleft()
            if attempt.is_held:
                attempt.is_held, attempt.began = False, time.monotonic()
                if attempt.began > attempt.call.last_chance:
                    attempt.refuse_as_busy()
            if attempt.reply.done():
                self._count -= 1
            else:
                self._in_flight[group] += 1
                self._ready.append(attempt)
                self._wakeup.set()
        if not held:
            self._held.pop(group, None)

    def _settle(self, group: int) -> None:
        self._count -= 1
        self._in_flight[group] -= 1
        if not self._in_flight[group]:
            del self._in_flight[group]
        self._release(group)

    async def _run(self) -> None:
        # A node can be silent already while its certificate is fetched.
        doubt = asyncio.get_running_loop().call_later(TICK_SECONDS * SILENT_TICKS, self._doubt)
        try:
            call = await self.node.pipeline()
        except grpc.RpcError:
            self.is_busy = False
            return
        finally:
            doubt.cancel()
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._read(call))
                tasks.create_task(self._write(call))
                tasks.create_task(self._watch())
        except* (grpc.RpcError, asyncio.InvalidStateError, EOFError):
            # A stream that is refused, as by another cluster, is refused unread.
            trailers = dict(tuple(await call.trailing_metadata() or ())) if call.done() else {}
            self.is_busy = trailers.get(REFUSAL_TRAILER) == "BUSY"
            self.takes_relays = RELAY_HEADER in trailers
            if REFUSAL_TRAILER in trailers:
                for attempt in self._sent.values():
                    attempt.was_sent = False
        finally:
            call.cancel()
            self._end()
            await self.node.aclose()

    async def _watch(self) -> None:
        while True:
            if not self.is_trusted:
                await self._await_connection()
                await self._probe()
            if not self._is_awaited():
                self._silent_ticks = 0
                self.patience.end_wait()
                self._used.clear()
                await self._used.wait()
            if not self.patience.is_waiting:
                self.patience.begin_wait(self._next_batch_bytes(), time.monotonic())
            await asyncio.sleep(TICK_SECONDS)
            self._silent_ticks += 1
            silence = self.patience.stretch(SILENT_TICKS * TICK_SECONDS)
            if self._is_awaited() and self._silent_ticks * TICK_SECONDS >= silence:
                self._doubt()

    async def _probe(self) -> None:
        """The stream stays open meanwhile: if the node was only slow, its replies still count."""
        began, limit = time.monotonic(), self.patience.for_probe(PROBE_SECONDS)
        try:
            await self.node.probe(limit)
        except grpc.aio.AioRpcError as error:
            if error.code() != grpc.StatusCode.DEADLINE_EXCEEDED:
                raise
            # Otherwise it is behind other bytes, and those are moving.
            if self._replied_at < began:
                self.patience.back_off(limit, time.monotonic())
                raise
        self._hear()

    async def _await_connection(self) -> None:
        """A failed probe ends the link, and the next one would begin from nothing."""
        try:
            # In Python 3.11 `wait_for` can swallow a cancellation, and the link would never end.
            async with asyncio.timeout(CONNECT_SECONDS + lookup_seconds(self.node.address)):
                await self._connected.wait()
        except TimeoutError:
            raise EOFError from None

    def _next_batch_bytes(self) -> int:
        size = 0
        for attempt in itertools.chain(self._sent.values(), self._ready, self._relays.values()):
            if size >= BATCH_BYTES:
                break
            size += attempt.request.ByteSize()
        return size

    def _note_replies(self, message: wire.Reply | wire.ReplyBatch) -> None:
        self._replied_at = time.monotonic()
        size = message.ByteSize() if self.patience.is_waiting else 0
        self.patience.note_replies(size, self._replied_at)

    def _is_awaited(self) -> bool:
        return bool(self._count or self._relays)

    def _doubt(self) -> None:
        self.is_trusted = False

    def _hear(self) -> None:
        self.is_trusted, self._silent_ticks = self.retry_at is None, 0

    async def _write(self, call: grpc.aio.StreamStreamCall) -> None:
        # Nothing counts as sent while there is no connection to send it on.
        await call.wait_for_connection()
        # Nor before the node has taken the stream. A write that fails hides the call's refusal.
        await call.initial_metadata()
        await asyncio.sleep(0)
        if call.done():
            return
        self._connected.set()
        while True:
            await self._wakeup.wait()
            await self.node.halt_if_forked()
            batch, size = wire.RequestBatch(), 0
            while self._ready and size < BATCH_BYTES:
                attempt = self._ready.popleft()
                if attempt.reply.done():
                    self._settle(attempt.group)
                    continue
                attempt.request.tag, attempt.was_sent = next(self._tags), True
                self._sent[attempt.request.tag] = attempt
                batch.requests.append(attempt.request)
                size += attempt.request.ByteSize()
            if not self._ready:
                self._wakeup.clear()
            if batch.requests:
                await call.write(batch)

    async def _read(self, call: grpc.aio.StreamStreamCall) -> None:
        async for batch in call:
            self._hear()
            self.is_busy = False
            self._note_replies(batch)
            for window in batch.windows:
                self._windows[window.group] = (window.requests, time.monotonic() + WINDOW_SECONDS)
            for reply in batch.replies:
                attempt = self._sent.pop(reply.tag)
                attempt.finish(reply)
                self._settle(attempt.group)
            latest = max((reply.tag for reply in batch.replies), default=0)
            for tag in range(self._latest_answered + 1, latest):
                if tag in self._sent:
                    self._sent[tag].overtaken_at = self._replied_at
            self._latest_answered = max(self._latest_answered, latest)
        raise EOFError
