"""A record as the checks read it, and the verdict that they fill in."""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import accumulate
from typing import Any

from api import Message, pb

NEVER = 1 << 64
Row = tuple[Any, ...]

PROMISES = {
    "durable": "An acknowledged write is in the history, at the time that its reply gave",
    "atomic": "A write is in all its accounts or none, at one time, and nothing else is there",
    "once": "A resent write runs at most once, and its copies get one outcome",
    "refusals": "A write that was aborted, or refused as BUSY or otherwise, never ran",
    "replay": "Run in the order of their times, the writes explain every value, read and abort",
    "serializable": "Conflicts and real time make no cycle, and conflicting writes differ in time",
    "versions": "A group's versions follow real time, and no two writes share one",
    "rules": "No write passed a floor, a freeze or a currency, and none was wrongly declined",
    "holds": "No hold was spent, exceeded, ended twice, or captured after its expiry",
    "now": "A time from Now follows all that was acknowledged, and precedes all sent later",
    "statements": "A statement is current, final and exact",
    "cuts": "Sums, exports and restored backups are exact cuts, in which each currency balances",
    "feed": "The feed gives every change, in order, and no watermark passes one",
    "dates": "A write is dated within 3 s of the true time",
    "deadlines": "No write was started after its deadline",
    "removals": "A replica whose removal was acknowledged never has a role again",
    "processes": "No node exits unasked, and every reply has a request",
}


@dataclass
class Verdict:
    checked: Counter[str] = field(default_factory=Counter)
    broken: Counter[str] = field(default_factory=Counter)
    examples: list[str] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)
    greatest: dict[str, float] = field(default_factory=dict)
    troubles: list[str] = field(default_factory=list)  # Of liveness, which is not judged.

    def demand(self, promise: str, holds: object, *facts: object) -> bool:
        self.checked[promise] += 1
        if not holds:
            self.broken[promise] += 1
            if self.broken[promise] <= 5:
                self.examples.append(f"{promise}: " + " | ".join(map(str, facts)))
        return bool(holds)

    def note(self, name: str, value: float) -> None:
        self.greatest[name] = max(self.greatest.get(name, value), value)


@dataclass(slots=True, eq=False)
class Copy:
    node: int
    sent: int
    got: int
    reply: Message | None

    @property
    def is_answered(self) -> bool:
        return self.reply is not None and not self.reply.HasField("refusal")

    @property
    def refusal(self) -> int:
        """0 unless it says that this copy had no effect."""
        reason = self.reply.refusal.reason if self.reply is not None else 0
        return 0 if reason == pb.Refusal.OUTCOME_UNKNOWN else int(reason)


@dataclass(slots=True, eq=False)
class Request:
    message: Message
    id: bytes  # Only a write has one.
    copies: list[Copy] = field(default_factory=list)
    sent: int = NEVER  # The first copy that was not refused.
    got: int = NEVER  # The first answer, which is `reply`.
    reply: Message | None = None
    time: int = 0  # Its time in the history, if it ran.

    @property
    def is_transaction(self) -> bool:
        return bool(self.message.ops[0].HasField("transact"))

    @property
    def legs(self) -> Any:
        return self.message.ops[0].transact.legs or [self.message]

    def __str__(self) -> str:
        copies = [(it.node, it.sent, it.got, str(it.reply)) for it in self.copies]
        message = pb.Request(ops=self.message.ops, account=self.message.account)
        deadline = self.message.deadline_unix_micros
        text = f"{self.id.hex()} time {self.time} deadline {deadline} {message} copies {copies}"
        return " ".join(text.replace("\\n", " ").split())


class Peak:
    """The greatest value among the events before some moment."""

    def __init__(self, events: Iterable[tuple[int, int]]) -> None:
        ordered = sorted(events)
        self.moments = [it[0] for it in ordered]
        self.peaks = [*accumulate((it[1] for it in ordered), max, initial=-NEVER)]

    def before(self, moment: int) -> int:
        return self.peaks[bisect_left(self.moments, moment)]


class Record:
    def __init__(self, rows: Iterable[Row]) -> None:
        self.rows: defaultdict[str, list[Row]] = defaultdict(list)
        requests: dict[bytes, Request] = {}
        for row in rows:
            if row[0] == "request":
                message = pb.Request.FromString(row[2])
                requests[row[1]] = Request(message, message.request_id)
            elif row[0] == "copy":
                reply = pb.Reply.FromString(row[5]) if row[5] is not None else None
                request, copy = requests[row[1]], Copy(row[2], row[3], row[4], reply)
                request.copies.append(copy)
                if not copy.refusal:
                    request.sent = min(request.sent, copy.sent)
                if copy.is_answered and copy.got < request.got:
                    request.got, request.reply = copy.got, reply
            else:
                self.rows[row[0]].append(row[1:])
        self.requests = [it for it in requests.values() if it.copies]
        self.writes = {it.id: it for it in self.requests if it.id}
        [(self.groups, self.wall_offset)], [(self.end,)] = self.rows["plan"], self.rows["end"]
        self.stored: dict[bytes, list[bytes]] = dict(self.rows["history"])
        self.history = {
            account: [pb.Change.FromString(it) for it in changes]
            for account, changes in self.stored.items()
        }
        self.past = Peak((got, time) for _, got, time in self.rows["now"])
        self.future = Peak((-sent, -time) for sent, _, time in self.rows["now"])

    def time_after(self, moment: int) -> int:
        """The least time from a `Now` that was called after that moment."""
        return -self.future.before(-moment)
