"""Rules 1, 2 and 4 of "Ledger time": runs each account's writes, with its reads among them."""

from collections import defaultdict
from operator import itemgetter

from api import SECOND, Message, pb
from model import DUE, HELD, HOLD, RULES, STATES, Account, Run, due_of
from order import Graph, Use
from record import NEVER, Record, Request, Verdict

RESERVED = b"quillmark/"
LAST = b"\xff" * 17  # A read comes after every write of its time.
OF_RULES = {"open_account", "set_rules", "hold", "release"}
Event = tuple[int, bytes, Request, int, Message]


def replay(record: Record, verdict: Verdict) -> Graph:
    events: defaultdict[bytes, list[Event]] = defaultdict(list)
    for request in record.requests:
        reply, legs = request.reply, request.legs
        if request.time:
            for number, leg in enumerate(legs):
                events[leg.account].append((request.time, request.id, request, number, leg))
        elif reply is None or legs[0].ops[0].HasField("statement"):
            continue
        elif reply.HasField("aborted"):
            leg = legs[reply.aborted.leg]
            events[leg.account].append((reply.time, LAST, request, reply.aborted.leg, leg))
        elif not request.id:
            for number, leg in enumerate(legs):
                shown = reply.done.results[0].legs[number] if request.is_transaction else reply
                events[leg.account].append((shown.time, LAST, request, number, leg))
    graph = Graph(verdict)
    for name, its_events in events.items():
        its_events.sort(key=itemgetter(0, 1))
        judge = Judge(record, verdict, name)
        for time, order, request, number, leg in its_events:
            currency = getattr(leg, "currency", "").encode()
            run = Run(judge.account, currency, time, 0)
            if order is not LAST:
                judge.write(request, leg, run)
            elif request.id:
                judge.abort(request, leg, run)
            else:
                judge.read(request, number, leg, run)
        for uses in judge.uses.values():
            graph.add_conflicts(uses)
    return graph


def promise_of(reasons: list[str], run: Run) -> str:
    if any("HOLD" in it for it in reasons) or ("BELOW_FLOOR" in reasons and run.held(run.time)):
        return "holds"
    return "replay" if reasons == ["MISMATCH"] else "rules"


class Judge:
    def __init__(self, record: Record, verdict: Verdict, name: bytes) -> None:
        self.record, self.verdict, self.account = record, verdict, Account()
        self.changes = {it.request_id: it for it in record.history[name]}
        self.uses: defaultdict[bytes, list[tuple[Request, Use]]] = defaultdict(list)
        self.latest = 0  # The time of the last change.

    def note_uses(self, request: Request, ops: list[Message], only_reads: bool) -> None:
        uses: dict[bytes, Use] = {}
        for op in ops:
            kind = op.WhichOneof("kind")
            if kind in OF_RULES or kind == "get_account":
                uses[b"balance"] = uses[RULES] = Use.WRITE
            elif kind == "scan":
                for key in b"count", b"last", b"k0", b"k1", b"k2", b"k3":
                    uses[key] = Use.READ
            elif kind in ("get", "expect"):
                key = getattr(op, kind).key
                uses[key] = Use.READ if uses.get(key, Use.READ) is Use.READ else Use.WRITE
            else:
                key = getattr(op, kind).key
                is_post = kind == "add" and key not in uses and request.is_transaction
                uses[key] = Use.POST if is_post else Use.WRITE
                if key == b"balance":
                    uses.setdefault(RULES, Use.READ)
        if only_reads and request.reply and 5 <= request.reply.aborted.reason <= 9:
            uses.pop(b"balance", None)  # A rule other than the floor has declined it.
        for key, use in uses.items():
            self.uses[key].append((request, Use.READ if only_reads else use))

    def check_result(self, request: Request, op: Message, result: Message, run: Run) -> None:
        kind = op.WhichOneof("kind")
        if kind in ("get", "add"):
            shown = result.value if result.HasField("value") else None
            true = run.get(getattr(op, kind).key)
            self.verdict.demand("replay", shown == true, "the value was", true, request)
        elif kind == "scan":
            entries = sorted(self.account.values.items(), reverse=op.scan.reverse)
            found = [(it.key, it.value) for it in result.entries]
            is_right = found == (entries[: len(found)] if result.more else entries)
            self.verdict.demand("replay", is_right, "the keys were", entries, request)
        elif kind == "get_account":
            summary, rules = result.account, run.get(RULES)
            floor = b"%d" % summary.floor if summary.HasField("floor") else b"none"
            is_right = rules == b" ".join([summary.currency.encode(), STATES[summary.state], floor])
            is_right &= summary.balance == int(run.get(b"balance") or 0)
            self.verdict.demand("rules", is_right, "it had", rules, run.get(b"balance"), request)
            # It counts expiry by its node's time of day, so wrong clocks leave no lower bound.
            latest = request.got + self.record.wall_offset + 3 * SECOND
            least = run.held(NEVER if self.record.rows["clocks"] else latest)
            self.verdict.demand("holds", least <= summary.held <= run.held(run.time), request)

    def read(self, request: Request, number: int, leg: Message, run: Run) -> None:
        assert request.reply is not None
        results = request.reply.done.results
        results = results[0].legs[number].results if request.is_transaction else results
        for op, result in zip(leg.ops, results, strict=True):
            self.check_result(request, op, result, run)
        self.note_uses(request, leg.ops, only_reads=True)

    def abort(self, request: Request, leg: Message, run: Run) -> None:
        assert request.reply is not None
        aborted = request.reply.aborted
        reason, ops = pb.Aborted.Reason.Name(aborted.reason), leg.ops[: aborted.op + 1]
        self.verdict.counts[f"aborted as {reason}"] += 1
        run.release_time = self.record.time_after(request.got)
        for op in ops[:-1]:
            run.run(op)
        kind = ops[-1].WhichOneof("kind")
        current = run.get(getattr(getattr(ops[-1], kind), "key", b"balance"))
        if "HOLD" in reason:
            current = run.get(HOLD + getattr(ops[-1], kind).id)
        elif reason not in ("MISMATCH", "BELOW_FLOOR"):
            current = run.get(RULES)
        reasons = run.run(ops[-1])
        shown = aborted.current if aborted.HasField("current") else None
        facts = "it might abort as", reasons, "and found", current, request
        self.verdict.demand(
            promise_of([reason], run), reason in reasons and shown == current, *facts
        )
        self.note_uses(request, ops, only_reads=True)

    def write(self, request: Request, leg: Message, run: Run) -> None:
        if self.account.dues:
            run.release_time = max(self.latest, self.record.past.before(request.sent))
        has_results = request.reply and request.reply.done.results and not request.is_transaction
        for number, op in enumerate(leg.ops):
            kind = op.WhichOneof("kind")
            if kind in OF_RULES:
                kind = "void" if kind == "release" and not op.release.amount else kind
                self.verdict.counts[f"ran: {kind}"] += 1
            if reasons := run.run(op):
                self.verdict.demand(
                    promise_of(reasons, run), False, "ran despite", reasons, request
                )
            if has_results and request.reply:
                self.check_result(request, op, request.reply.done.results[number], run)
        self.verdict.checked["rules"] += bool(run.currency)
        self.verdict.checked["holds"] += bool(self.account.dues)
        self.note_uses(request, leg.ops, only_reads=False)
        change = self.changes.get(request.id)
        keys = change.keys if change is not None else []
        made = {it.key: it.value if it.HasField("value") else None for it in keys}
        if made != run.writes:
            self.check_reserved(request, run, made)
        elif len(leg.ops) == 1 and leg.ops[0].HasField("add"):
            self.verdict.demand("replay", keys[0].delta == leg.ops[0].add.delta, "delta", request)
        for key, value in made.items():
            self.account.store(key, value)
        self.verdict.checked["replay"] += 1
        self.latest = run.time if made else self.latest
        if HELD in made:
            dues = self.account.dues
            is_right = int(made[HELD] or 0) == sum(left for left, _ in dues.values())
            self.verdict.demand("holds", is_right, "held", made, dues, request)

    def check_reserved(self, request: Request, run: Run, made: dict[bytes, bytes | None]) -> None:
        """A write may also record that holds have expired, and keeps the sum of the others."""
        for key in {*made, *run.writes}:
            before = self.account.values.get(key)
            value, true = made.get(key, before), run.writes.get(key, before)
            if value == true or key == HELD or key.startswith(DUE):
                continue
            if true and key.startswith(HOLD) and (due := due_of(true)) and due[1] <= run.time:
                true = true.replace(b"open", b"expired")
            promise = "holds" if key.startswith(HOLD) else "replay"
            self.verdict.demand(promise, value == true, key, "became", value, "not", true, request)
