"""How a request can end without being committed. Only `OutcomeUnknown` may have had an effect."""

from typing import Literal

AbortReason = Literal["MISMATCH", "BELOW_FLOOR", "NOT_A_NUMBER", "OVERFLOW"]


class Error(Exception):
    """The base of them all."""


class Aborted(Error):
    """Operation number `op` found `current` under its key, so the request changed nothing."""

    def __init__(self, reason: AbortReason, op: int, current: bytes | None, version: int):
        super().__init__(f"operation {op} aborted the request: {reason}, with {current!r} there")
        self.reason, self.op, self.current, self.version = reason, op, current, version

    def __reduce__(self) -> tuple[type, tuple[object, ...]]:
        return type(self), (self.reason, self.op, self.current, self.version)


class NotRun(Error):
    """The time ran out, and the request has had no effect and never will. It may be made again."""


class Busy(NotRun):
    """It was not run because its group or node is overloaded."""


class OtherCluster(NotRun):
    """Only another cluster answers at this client's addresses, as after a restore."""


class Closed(Error):
    """It was not run, because the client was closed, or belongs to the parent of this process."""


class OutcomeUnknown(Error):
    """The write may have run, or may yet. Guard writes with `ops.expect` to repeat them safely."""


class Invalid(Error):
    """The request breaks a limit, and would be refused again."""


class Denied(Error):
    """This certificate does not allow the request."""
