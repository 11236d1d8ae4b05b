"""How a request can end without being committed. Only `OutcomeUnknown` may have had an effect."""

from typing import Literal

AbortReason = Literal["MISMATCH", "BELOW_FLOOR", "NOT_A_NUMBER", "OVERFLOW", "NO_RULES", "WRONG_CURRENCY", "NO_DEBITS", "FROZEN", "CLOSED", "HAS_RULES", "NOT_EMPTY", "NO_HOLD", "HOLD_EXISTS", "HOLD_ENDED", "HOLD_EXPIRED", "EXCEEDS_HOLD",]


class Error(Exception):
    """The base of them all."""


class Aborted(Error):
    """Operation `op` of leg `leg` found `current` under its key, so the request changed nothing.

    If an account's rules or one of its holds declined it, `current` is their record.
    """

    def __init__(
        self, reason: AbortReason, op: int, current: bytes | None, version: int, leg: int = 0
    ):
        self.reason, self.op, self.current, self.version = reason, op, current, version
        self.leg = leg
        super().__init__(self._explain())

    def _explain(self) -> str:
        which = f"operation {self.op}" + (f" of leg {self.leg}" if self.leg else "")
        return f"{which} aborted the request: {self.reason}, with {self.current!r} there"

    def __reduce__(self) -> tuple[type, tuple[object, ...]]:
        return type(self), (self.reason, self.op, self.current, self.version, self.leg)


class InsufficientFunds(Aborted):
    """It would have left its payer, who has `balance`, less than the floor beside what is held."""

    @property
    def balance(self) -> int:
        return int(self.current or 0)

    def _explain(self) -> str:
        return f"the payer has {self.balance}, and would be left below the floor"


class KeyReused(Aborted):
    """The payer has used this idempotency key for another transfer, which `current` describes."""

    def _explain(self) -> str:
        return f"the idempotency key belongs to another transfer: {self.current!r}"


class NotRun(Error):
    """The time ran out, and the request has had no effect and never will. It may be made again."""


class Busy(NotRun):
    """It was not run because its group or node is overloaded."""


class NotYet(NotRun):
    """A statement, or a past value, was asked for a time that has not come."""


class TooOld(Error):
    """History is no longer kept as far back as was asked."""


class CursorVoid(Error):
    """The cursor is another cluster's, or an operator has changed the ledger's past."""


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
