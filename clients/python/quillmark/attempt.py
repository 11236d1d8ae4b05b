"""A call, and the copies of its request."""

import asyncio
import math
import time
from collections.abc import Callable

from . import quillmark_pb2 as wire

ATTEMPT_SECONDS = 1.0
# Requests of this size are rationed, since it may be their own bytes that hold them up.
LARGE_BYTES = 4 << 10
# No more of them are sent again while so much that was is unanswered.
RATION_BYTES = 256 << 10
POLL_SECONDS = 0.025
# The words of a node that is too old for an operation. It says so whether or not it leads the group.
UNKNOWN_KIND = "is of no known kind"
# So that is final only when it has been said this many times in a row.
OPINIONS = 3


class Call:
    """What the copies of one request share. The answer to any of them is the answer to all."""

    def __init__(self, timeout: float = math.inf, asks_for_id: bool = False):
        self.asks_for_id = asks_for_id  # The offer of a fresh id is then its answer.
        self.end = time.monotonic() + timeout
        # A copy that left its queue after this would only put the outcome in doubt.
        self.last_chance = self.end - min(timeout / 4, ATTEMPT_SECONDS)
        # The same for one that follows a refusal, and waits in no queue.
        self.last_resend = self.end - min(timeout / 8, ATTEMPT_SECONDS / 2)
        # It doubles whenever a copy goes unanswered, since the leader may only be slow.
        self.patience = ATTEMPT_SECONDS
        self.was_held = False
        self._misunderstood = 0
        self.answer: wire.Reply | None = None
        # The reply of the latest copy. The copy itself would make a cycle, which outlives the call.
        self.awaited: asyncio.Future[wire.Reply | None] | None = None

    def needs_second_opinion(self, refusal: wire.Refusal) -> bool:
        is_unknown = refusal.reason == refusal.INVALID and refusal.message.endswith(UNKNOWN_KIND)
        self._misunderstood = self._misunderstood + 1 if is_unknown else 0
        return 0 < self._misunderstood < OPINIONS


class Ration:
    """The large requests of a client that are being sent again, though a copy may be on its way."""

    def __init__(self) -> None:
        self._sizes: dict[Call, int] = {}

    def take(self, call: Call, size: int) -> bool:
        if size >= LARGE_BYTES and call not in self._sizes:
            if sum(self._sizes.values()) >= RATION_BYTES:
                return False
            self._sizes[call] = size
        return True

    def give_back(self, call: Call) -> None:
        self._sizes.pop(call, None)


class Attempt:
    """One copy of a request. Its `reply` is `None` if the stream broke."""

    def __init__(self, group: int, request: wire.Request, call: Call | None = None):
        self.group, self.request, self.call = group, request, call or Call()
        self.was_sent = False
        self.is_held = False  # Behind its group's window.
        self.began = time.monotonic()  # Or when it was let through that window.
        self.overtaken_at: float | None = None  # When a later copy on its stream was answered.
        self.reply: asyncio.Future[wire.Reply | None] = asyncio.get_running_loop().create_future()
        self.call.awaited = self.reply

    def finish(self, reply: wire.Reply | None) -> None:
        awaited: asyncio.Future[wire.Reply | None] | None = self.reply
        if reply and reply.WhichOneof("outcome") in ("done", "aborted"):
            self.call.answer, awaited = reply, self.call.awaited
        if awaited and not awaited.done():
            awaited.set_result(reply)

    def refuse_as_busy(self) -> None:
        busy = wire.Refusal(reason=wire.Refusal.BUSY, retry_after_micros=50_000)
        self.finish(wire.Reply(refusal=busy))

    async def wait(
        self,
        seconds: float,
        due: Callable[["Attempt"], float] = lambda _: 0.0,
        ration: Ration | None = None,
    ) -> wire.Reply | None:
        """Waits for the seconds, then until it is `due`, and then for room in the `ration`."""
        try:
            if self.reply.done():
                await asyncio.sleep(0)  # Or a loop of refused copies would let nothing else run.
            while not self.reply.done():
                now = time.monotonic()
                left = min(max(self.began + seconds, due(self)), self.call.end) - now
                if left <= 0 and ration and not ration.take(self.call, self.request.ByteSize()):
                    left = min(POLL_SECONDS, self.call.end - now)
                if left > 0:
                    # It may come due sooner, as patience lapses.
                    await asyncio.wait([self.reply], timeout=min(left, seconds))
                    continue
                if self.was_sent:
                    self.call.patience *= 2
                return None
            return self.reply.result()
        finally:
            self.reply.cancel()
