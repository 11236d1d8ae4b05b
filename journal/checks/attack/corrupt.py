"""Shows that the checker can fail. Each corruption of a good record must break its promise."""

import json
import sys
from collections.abc import Callable
from pathlib import Path

from check import Check, Row, delta, load


class Record:
    def __init__(self, text: str) -> None:
        self.rows: list[Row]
        self.rows, self.final = json.loads(text)
        self.books: dict[str, list[Row]] = self.final["statements"]

    def row(self, kind: str, test: Callable[[Row], object] = bool) -> Row:
        rows = [it for it in self.rows if it["kind"] == kind and it.get("outcome", "ok") == "ok"]
        rows = [it for it in rows if test(it)]
        return rows[len(rows) // 2]

    def payment(self) -> Row:
        return self.row("write", lambda it: "left" in it["legs"])

    def read(self) -> Row:
        return self.row("read", lambda it: "left" in it["values"])

    def lose(self, memo: str) -> None:
        for lines in self.books.values():
            lines[:] = [it for it in lines if it["memo"] != memo]

    def overdraw(self) -> None:
        next(it for it in self.books["shop"] if (delta(it) or 0) < 0)["keys"]["balance"][0] = "-1"

    def capture_late(self) -> None:
        capture = self.row("write", lambda it: it.get("hold"))
        line = next(
            it
            for it in self.books[next(iter(capture["legs"]))]
            if f"quillmark/hold/{capture['hold'][0]}" in it["keys"]
        )
        line["keys"][f"quillmark/hold/{capture['hold'][0]}"][0] = "open 1 0 1"

    def stay_frozen(self) -> None:
        for it in self.rows:
            if it.get("state") and "shop" in it["legs"]:
                it["state"] = "frozen"

    def shrink_hold(self) -> None:
        name = self.row("write", lambda it: it.get("hold"))["hold"][0]
        next(it for it in self.rows if it.get("places") == name)["amount"] = 0


CORRUPTIONS: dict[str, Callable[[Record], object]] = {
    "lost write": lambda it: it.lose(it.payment()["memo"]),
    "missing leg": lambda it: it.books["left"].pop(50),
    "leg made twice": lambda it: it.books["left"].insert(50, it.books["left"][50]),
    "refused write ran": lambda it: it.payment().update(outcome="refused"),
    "key paid twice": lambda it: it.payment().update(
        key=it.row("write", lambda row: "fees" in row["legs"])["key"]
    ),
    "wrong amount": lambda it: it.payment()["legs"].update(left=1000),
    "wrong currency": lambda it: it.payment().update(currency=None),
    "several times": lambda it: it.payment().update(time=1),
    "floor broken": Record.overdraw,
    "freeze broken": Record.stay_frozen,
    "capture beyond its hold": Record.shrink_hold,
    "capture after expiry": Record.capture_late,
    "wrong read": lambda it: it.read()["values"].update(left=0),
    "read went back": lambda it: it.read()["values"].update(left=0),
    "read of half a payment": lambda it: it.read()["values"].update(right=1),
    "past value changed": lambda it: it.row("past").update(value=-1),
    "cut lacks a write": lambda it: it.row("now").update(time=1),
    "write within a past cut": lambda it: it.row("now").update(time=1 << 63),
    "sum is not zero": lambda it: it.row("sum")["totals"].update(EUR=1),
    "not found": lambda it: it.row("find", lambda row: row["line"]).update(line=None),
    "feed has a gap": lambda it: it.row("feed", lambda row: row["lines"])["lines"].pop(),
    "feed out of order": lambda it: it.row("feed").update(watermark=1 << 63),
    "backup differs": lambda it: it.final["restored"]["statements"]["fees"].pop(),
    "final balance": lambda it: it.final["balances"].update(fees=0),
}

if __name__ == "__main__":
    text, missed = json.dumps(load(Path(sys.argv[1]))), 0
    for promise, corrupt in CORRUPTIONS.items():
        corrupt(record := Record(text))
        is_caught = promise in Check(record.rows, record.final).run()
        print("caught" if is_caught else "MISSED", promise, flush=True)
        missed += not is_caught
    sys.exit(missed)
