"""Getting a write's fresh id before any copy of it is sent.

Behind a proxy, a write may not take the one that it is offered, since a hidden copy may have run.
So after such an offer, a request that cannot write goes ahead of each write, and is offered one in
its place.
"""

import os
import time

from . import ops
from . import quillmark_pb2 as wire

KEY = "quillmark/fresh-id"
# Only some groups may offer ids, so one that does not proves little until this long after the last.
LULL_SECONDS = 60.0


class Offers:
    """When an indirect refusal last offered an id, unless that is over."""

    def __init__(self) -> None:
        self._last: float | None = None

    def are_expected(self) -> bool:
        return self._last is not None

    def note(self, refusal: wire.Refusal) -> None:
        if refusal.indirect and refusal.fresh_id:
            self._last = time.monotonic()

    def note_none(self) -> None:
        """A request for an id has been offered none."""
        if self._last is not None and time.monotonic() - self._last > LULL_SECONDS:
            self._last = None


def request_for_id(write: wire.Request) -> wire.Request:
    """It has the group and deadline of `write`, and counts as a write, but always aborts."""
    return wire.Request(
        account=write.account,
        ops=[ops.expect(KEY, None), ops.expect(KEY, "0"), ops.delete(KEY)],
        deadline_unix_micros=write.deadline_unix_micros,
        request_id=os.urandom(16),
    )
