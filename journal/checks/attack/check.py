"""Judges a run's record against the promises, with the final statements as the ledger's word."""

import json
import math
import sys
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from itertools import accumulate
from pathlib import Path
from typing import Any

Row = dict[str, Any]
Findings = dict[str, list[str]]


class Before:
    """Folds the values of all events before a moment."""

    def __init__(self, events: Iterable[tuple[float, int]], fold: Callable[[int, int], int]):
        ordered = sorted(events)
        self.moments = [it for it, _ in ordered]
        self.folded = [*accumulate((it for _, it in ordered), fold, initial=0)]

    def __call__(self, moment: float) -> int:
        return self.folded[bisect_left(self.moments, moment)]


def delta(line: Row) -> int | None:
    found: int | None = line["keys"].get("balance", [None, None])[1]
    return found


def identity(line: Row) -> tuple[str, int, str]:
    return line["account"], line["time"], line["request"]


class Check:
    def __init__(self, rows: list[Row], final: Row) -> None:
        self.final, self.findings = final, Findings()
        self.books: dict[str, list[Row]] = final["statements"]
        # The accounts of groups that `cluster recover` revived, which may have lost writes.
        self.revived = set(final["revived"])
        self.rows: dict[str, list[Row]] = defaultdict(list)
        for row in rows:
            self.rows[row["kind"]].append(row)
        self.writes = {it["memo"]: it for it in self.rows["write"]}
        self.made: dict[str, list[Row]] = defaultdict(list)
        self.lines = {identity(it): it for lines in self.books.values() for it in lines}
        for lines in self.books.values():
            for line in lines:
                self.made[line["memo"]].append(line)
        self.made.pop("", None)  # The accounts were opened with no memo.
        # When some caller was first told that a key had paid, even by a repeat.
        self.known: dict[str, float] = {}
        for row in sorted(self.rows["write"], key=lambda it: it["end"]):
            if "key" in row and row["outcome"] in ("ok", "repeat"):
                self.known.setdefault(row["key"], row["end"])
        self.balances = {
            account: [(it["time"], int(it["keys"]["balance"][0])) for it in lines if delta(it)]
            for account, lines in self.books.items()
        }

    def expect(self, holds: object, promise: str, *evidence: object) -> None:
        if not holds:
            self.findings.setdefault(promise, []).append(json.dumps(evidence))

    def answered(self, kind: str) -> list[Row]:
        return [it for it in self.rows[kind] if it["outcome"] == "ok"]

    def balance_at(self, account: str, time: int) -> int:
        place = bisect_right(self.balances[account], (time, math.inf))
        return self.balances[account][place - 1][1] if place else 0

    def payments(self) -> None:
        for memo in self.made.keys() - self.writes.keys():
            self.expect(False, "a change that nobody asked for", self.made[memo])
        keys = Counter(self.writes.get(it, {}).get("key") for it in self.made)
        audited = set(self.final["audited"])
        for memo, row in self.writes.items():
            lines, outcome = self.made.get(memo, []), row["outcome"]
            shaken = self.revived & row["legs"].keys()
            self.expect(lines or outcome != "ok" or shaken, "lost write", row)
            is_allowed = outcome in ("ok", "unknown") or shaken
            self.expect(not lines or is_allowed, "refused write ran", row, lines)
            if outcome == "repeat":
                self.expect(keys[row["key"]] or shaken, "false repeat", row)
            if not lines:
                continue
            legs = {it["account"]: delta(it) for it in lines}
            self.expect(len(legs) == len(lines), "leg made twice", row, lines)
            if "key" in row and next(iter(row["legs"])) not in self.revived:
                self.expect(keys[row["key"]] == 1, "key paid twice", row)
                euro = not any(it.startswith(("plain", "usd")) for it in legs)
                is_plain = all(it.startswith("plain") for it in legs)
                self.expect(euro if row["currency"] else is_plain, "wrong currency", row)
            missing = row["legs"].keys() - legs.keys()
            # A payer's group that loses a payment also loses the credits that it still owed.
            is_lost = next(iter(row["legs"])) in missing & self.revived
            self.expect(missing <= self.revived or is_lost, "missing leg", row, lines)
            self.expect(legs.items() <= row["legs"].items(), "wrong amount", row, lines)
            times = {it["time"] for it in lines} | ({row["time"]} if outcome == "ok" else set())
            self.expect(len(times) == 1 or shaken, "several times", row, lines)
            is_whole = not missing and len({it["time"] for it in lines}) == 1
            self.expect(is_whole or lines[0]["request"] in audited, "not audited", row, lines)

    def rules(self, account: str) -> None:
        """Replays one account with holds of the checker's own."""
        balance, state, last = 0, "open", 0
        holds: dict[str, list[int]] = {}  # What is left of each, and its expiry.
        timed = (self.writes.get(it["memo"], {}) for it in self.books[account])
        passed = Before(((it["end"], it["time"]) for it in timed if it.get("time")), max)
        for line in self.books[account]:
            row, change = self.writes.get(line["memo"], {}), delta(line) or 0
            self.expect(line["time"] >= last, "statement out of order", line)
            last, balance, state = line["time"], balance + change, row.get("state", state)
            if change:
                self.expect(int(line["keys"]["balance"][0]) == balance, "running balance", line)
                balance = int(line["keys"]["balance"][0])
            if account in self.revived:
                continue
            self.expect(not change or state != "frozen" or self.revived, "freeze broken", line)
            self.expect(change >= 0 or state == "open", "freeze broken", line)
            if name := row.get("places"):
                expiry = int(line["keys"][f"quillmark/hold/{name}"][0].split()[3])
                holds[name] = [row["amount"], expiry]
            holds.pop(row.get("voids", ""), None)
            if change < 0 and row.get("hold"):
                name, keeps_rest = row["hold"]
                left, expiry = holds.pop(name, [0, 0])
                self.expect(-change <= left, "capture beyond its hold", row, line)
                self.expect(passed(row["start"]) < expiry, "capture after expiry", row, line)
                if keeps_rest:
                    holds[name] = [left + change, expiry]
            if (change < 0 or row.get("places")) and not account.endswith("bank"):
                held = sum(left for left, expiry in holds.values() if expiry > line["time"])
                self.expect(balance >= held, "floor broken", line, held)

    def reads(self, account: str) -> None:
        """A read has all that was answered before it began, and nothing sent after it ended."""
        made = [(self.writes.get(it["memo"]), delta(it) or 0) for it in self.books[account]]
        sent = [(row["start"], it) for row, it in made if row]
        known = [(self.known.get(row.get("key", ""), math.inf), it) for row, it in made if row]
        if self.revived:  # A late credit is not there when its payer's key first says so.
            known = [(it["end"] if it["outcome"] == "ok" else math.inf, n) for it, n in made if it]
        sent_up, sent_down, known_up, known_down = (
            Before(((at, it) for at, it in events if it * sign > 0), int.__add__)
            for events in (sent, known)
            for sign in (1, -1)
        )
        seen = [(it, it["values"].get(account)) for it in self.answered("read")]
        seen += [(it, int(it["current"] or 0)) for it in self.short.get(account, [])]
        for row, value in seen:
            if value is not None:
                least = known_up(row["start"]) + sent_down(row["end"])
                most = sent_up(row["end"]) + known_down(row["start"])
                self.expect(least <= value <= most, "wrong read", row, least, most)

    def twins(self) -> None:
        reads = [
            (row, [value for name, value in row["values"].items() if name in ("left", "right")])
            for row in self.answered("read")
        ]
        earlier = Before(((row["end"], max(it)) for row, it in reads if it), max)
        for row, values in reads:
            self.expect(len(set(values)) <= 1, "read of half a payment", row)
            least = earlier(row["start"])
            self.expect(all(it >= least for it in values), "read went back", row, least)

    def cuts(self) -> None:
        written = Before(((it["end"], it["time"]) for it in self.answered("write")), max)
        cuts = self.answered("now") + self.answered("sum")
        for row in cuts:
            self.expect(row["time"] >= written(row["start"]), "cut lacks a write", row)
        cut = Before(((it["end"], it["time"]) for it in cuts), max)
        for row in self.answered("write"):
            self.expect(row["time"] > cut(row["start"]), "write within a past cut", row)
        for row in self.answered("past"):
            if row["account"] not in self.revived:
                value = self.balance_at(row["account"], row["time"])
                self.expect(row["value"] == value, "past value changed", row, value)
        for row in self.answered("sum"):
            self.expect(not any(row["totals"].values()) or self.revived, "sum is not zero", row)
        for row in self.answered("find") + self.answered("read"):
            line = row.get("line")
            if line and line["account"] not in self.revived:
                self.expect(self.lines.get(identity(line)) == line, "line changed", row)
            elif "key" in row and not line and not self.revived:
                self.expect(self.known.get(row["key"], math.inf) > row["start"], "not found", row)

    def feed(self) -> None:
        seen, watermark = set(), 0
        last: dict[str, int] = {}
        for batch in self.rows["feed"]:
            for line in batch["lines"]:
                if identity(line) not in seen and line["account"] not in self.revived:
                    self.expect(self.lines.get(identity(line)) == line, "feed differs", line)
                    is_later = line["time"] > watermark and line["time"] >= last.get(
                        line["account"], 0
                    )
                    self.expect(is_later, "feed out of order", line, watermark)
                    last[line["account"]] = line["time"]
                seen.add(identity(line))
            watermark = max(watermark, batch["watermark"])
        for key in self.lines.keys() - seen:
            self.expect(key[1] > watermark or key[0] in self.revived, "feed has a gap", key)

    def copies(self) -> None:
        for account, value in self.final["balances"].items():
            self.expect(value == self.balance_at(account, 1 << 64), "final balance", account, value)
        if restored := self.final.get("restored"):
            wanted = {key: it for key, it in self.lines.items() if key[1] <= restored["time"]}
            found = {identity(it): it for lines in restored["statements"].values() for it in lines}
            for key in wanted.keys() | found.keys():
                self.expect(wanted.get(key) == found.get(key), "backup differs", key)
            for account, value in restored["balances"].items():
                is_same = value == self.balance_at(account, restored["time"])
                self.expect(is_same, "backup differs", account, value)
            for row in self.answered("write"):
                is_in = row["end"] > restored["start"] or row["time"] <= restored["time"]
                self.expect(is_in, "backup lacks a write", row)

    def run(self) -> Findings:
        self.short: dict[str, list[Row]] = defaultdict(list)
        for row in self.rows["write"]:
            if row.get("reason") == "BELOW_FLOOR":
                self.short[next(iter(row["legs"]))].append(row)
        self.payments()
        for account in self.books:
            self.rules(account)
            if account not in self.revived:
                self.reads(account)
        if not self.revived:
            self.twins()
        self.cuts()
        self.feed()
        self.copies()
        return self.findings


def load(root: Path) -> tuple[list[Row], Row]:
    rows = [json.loads(line) for it in sorted(root.glob("record-*")) for line in it.open()]
    return rows, json.loads((root / "final.json").read_text())


def report(root: Path) -> bool:
    rows, final = load(root)
    print(dict(Counter(f"{it['kind']} {it['outcome']}" for it in rows if "outcome" in it)))
    print(dict(Counter(it["reason"] for it in rows if "reason" in it)))
    findings = Check(rows, final).run()
    for promise, cases in findings.items():
        print(f"BROKEN: {promise}, {len(cases)} times: {cases[0][:1200]}")
    return not findings


if __name__ == "__main__":
    sys.exit(not report(Path(sys.argv[1])))
