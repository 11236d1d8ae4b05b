"""Sums over many accounts."""

from dataclasses import dataclass

from . import quillmark_pb2 as wire


@dataclass(frozen=True)
class Sums:
    """What a key adds up to at one cut, by currency. That is `""` for accounts without rules."""

    time: int
    totals: dict[str, int]
    accounts: dict[str, int]  # How many held the key.

    @staticmethod
    def of(reply: wire.SumReply) -> "Sums":
        totals = {it.currency: int(it.sum) for it in reply.sums}
        return Sums(reply.time, totals, {it.currency: it.accounts for it in reply.sums})
