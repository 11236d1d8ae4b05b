"""One account, as quillmark.proto describes it."""

from dataclasses import dataclass, field

from api import Message

RULES, HELD, HOLD, DUE = (b"quillmark/" + it for it in (b"rules", b"held", b"hold/", b"due/"))
STATES = [b"", b"open", b"no-debits", b"frozen", b"closed"]
Writes = dict[bytes, bytes | None]


@dataclass(slots=True)
class Account:
    values: dict[bytes, bytes] = field(default_factory=dict)
    dues: dict[bytes, tuple[int, int]] = field(
        default_factory=dict
    )  # What is left, and until when.

    def store(self, key: bytes, value: bytes | None) -> None:
        if value is None:
            self.values.pop(key, None)
        else:
            self.values[key] = value
        if key.startswith(HOLD):
            self.dues.pop(key, None)
            if due := due_of(value):
                self.dues[key] = due


def due_of(record: bytes | None) -> tuple[int, int] | None:
    if record is None or not record.startswith(b"open "):
        return None
    amount, captured, expiry = map(int, record.split()[1:])
    return amount - captured, expiry


@dataclass(slots=True)
class Run:
    """A leg's operations on top of an account. Each returns all the reasons for which it may abort.

    A vote's time cannot be seen. So holds reserve money until `time`, and can be released until
    `release_time`, and the caller gives the bounds that favour the answer which it judges.
    """

    account: Account
    currency: bytes
    time: int
    release_time: int
    writes: Writes = field(default_factory=dict)

    def get(self, key: bytes) -> bytes | None:
        return self.writes[key] if key in self.writes else self.account.values.get(key)

    def held(self, time: int) -> int:
        dues = self.account.dues
        if not dues:
            return 0
        dues = dues | {k: due_of(v) or (0, 0) for k, v in self.writes.items() if k.startswith(HOLD)}
        return sum(left for left, expiry in dues.values() if expiry > time)

    def money(self, delta: int) -> list[str]:
        """What the rules have against a change of the balance, or of what is free of it."""
        if (rules := self.get(RULES)) is None:
            return ["NO_RULES"] if self.currency else []
        currency, state, floor = rules.split()
        reasons = [] if currency == self.currency else ["WRONG_CURRENCY"]
        if state in (b"frozen", b"closed") or (state == b"no-debits" and delta < 0):
            reasons.append(state.decode().upper().replace("-", "_"))
        if delta < 0 and floor != b"none":
            left = int(self.get(b"balance") or 0) + delta - self.held(self.time)
            reasons += ["BELOW_FLOOR"] if left < int(floor) else []
        return reasons

    def run(self, op: Message) -> list[str]:
        kind = op.WhichOneof("kind")
        reasons: list[str] = getattr(self, f"run_{kind}")(getattr(op, kind))
        return reasons

    def run_get(self, _: Message) -> list[str]:
        return []

    run_scan = run_get_account = run_get

    def run_expect(self, op: Message) -> list[str]:
        wanted = op.value if op.HasField("value") else None
        return [] if self.get(op.key) == wanted else ["MISMATCH"]

    def run_put(self, op: Message) -> list[str]:
        self.writes[op.key] = op.value
        is_ruled = op.key == b"balance" and self.get(RULES)
        return ["WRONG_CURRENCY"] if is_ruled else ["INVALID"] if op.key == RULES else []

    def run_delete(self, op: Message) -> list[str]:
        self.writes[op.key] = None
        return []

    def run_add(self, op: Message) -> list[str]:
        key, delta = op.key, op.delta
        reasons = self.money(delta) if key == b"balance" else []
        total = int(self.get(key) or 0) + delta
        if op.HasField("floor") and total < op.floor:
            reasons.append("BELOW_FLOOR")
        self.writes[key] = b"%d" % total
        return reasons

    def run_open_account(self, op: Message) -> list[str]:
        floor = b"%d" % op.floor if op.HasField("floor") else b"none"
        before, rules = self.get(RULES), b"%s open %s" % (op.currency.encode(), floor)
        self.writes[RULES] = rules
        return [] if before in (None, rules) else ["HAS_RULES"]

    def run_set_rules(self, op: Message) -> list[str]:
        currency, state, floor = (self.get(RULES) or b"").split()
        floor = b"%d" % op.floor if op.HasField("floor") else floor
        self.writes[RULES] = b" ".join([currency, STATES[op.state] or state, floor])
        is_empty = not int(self.get(b"balance") or 0) and not self.held(self.time)
        return ["NOT_EMPTY"] if STATES[op.state] == b"closed" and not is_empty else []

    def run_hold(self, op: Message) -> list[str]:
        reasons = self.money(-op.amount) + (["HOLD_EXISTS"] if self.get(HOLD + op.id) else [])
        self.writes[HOLD + op.id] = b"open %d 0 %d" % (op.amount, self.time + op.lifetime_nanos)
        return reasons

    def run_release(self, op: Message) -> list[str]:
        if (record := self.get(HOLD + op.id)) is None:
            return ["NO_HOLD"]
        state, (amount, captured, expiry) = record.split()[0], map(int, record.split()[1:])
        reasons = ["HOLD_ENDED"] if state in (b"captured", b"voided") else []
        reasons += ["HOLD_EXPIRED"] if state == b"expired" or expiry <= self.release_time else []
        captured += op.amount
        reasons += ["EXCEEDS_HOLD"] if captured > amount else []
        state = b"open" if op.keep_rest and captured < amount else b"captured"
        state = state if op.amount else b"voided"
        self.writes[HOLD + op.id] = b"%s %d %d %d" % (state, amount, captured, expiry)
        return reasons
