"""Shows that the check can fail: `corrupt.py FOLDER` plants lies in a true record, one at a time.

Each lie must be caught under the promise that it breaks.
"""

import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

from api import SECOND, Message, pb, read_rows
from check import judge
from record import NEVER, Copy, Record, Request

BUSY = pb.Reply(refusal={"reason": "BUSY"})


class Liar:
    """Each method whose name begins with a promise changes the record so as to break that."""

    def __init__(self, folder: Path) -> None:
        self.record = record = Record(read_rows(folder))
        for account in record.history:
            for change in record.history[account]:
                record.writes[change.request_id].time = change.time

    def rows(self) -> Iterator[tuple[Any, ...]]:
        record = self.record
        for key, request in enumerate(record.requests):
            yield "request", key, request.message.SerializeToString()
            for it in request.copies:
                yield (
                    "copy",
                    key,
                    it.node,
                    it.sent,
                    it.got,
                    it.reply and it.reply.SerializeToString(),
                )
        for account, changes in record.history.items():
            yield "history", account, [it.SerializeToString() for it in changes]
        for kind, rows in record.rows.items():
            yield from ((kind, *it) for it in rows if kind != "history")

    def find(self, outcome: str, *words: str, fits: Callable[[Any], bool] = bool) -> Any:
        """A late request with one copy and that outcome, whose text has all those words."""
        for it in reversed(self.record.requests):
            is_answered = len(it.copies) == 1 and it.reply and it.reply.HasField(outcome)
            if is_answered and all(word in str(it) for word in words) and fits(it):
                return it
        raise LookupError(words)

    def payment(self) -> Any:
        return self.find("done", "eur/p", "eur/m0", "memo", "transact")

    def change(self, request: Request, leg: int) -> Message:
        changes = self.record.history[request.legs[leg].account]
        return next(it for it in changes if it.request_id == request.id)

    def durable_a_payment_is_lost(self) -> None:
        for leg in range(len((payment := self.payment()).legs)):
            self.record.history[payment.legs[leg].account].remove(self.change(payment, leg))

    def atomic_a_credit_is_lost(self) -> None:
        self.record.history[b"eur/m0"].remove(self.change(self.payment(), 1))

    def atomic_a_credit_has_another_time(self) -> None:
        self.change(self.payment(), 1).time += 1

    def once_a_credit_is_made_twice(self) -> None:
        self.record.history[b"eur/m0"].append(self.record.history[b"eur/m0"][-1])

    def refusals_a_busy_payment_ran(self) -> None:
        self.payment().copies[0].reply = BUSY

    def replay_a_running_balance_is_wrong(self) -> None:
        self.change(self.payment(), 1).keys[0].value += b"1"

    def replay_a_read_is_wrong(self) -> None:
        read = self.find(
            "done", 'get { key: "balance"', "value", fits=lambda it: not it.is_transaction
        )
        read.reply.done.results[0].value += b"1"

    def serializable_a_read_is_stale(self) -> None:
        """It returns a value that the account once had, with the time at which it had it."""
        read = self.find(
            "done", 'get { key: "balance"', "eur/p", fits=lambda it: not it.is_transaction
        )
        old = self.record.history[read.message.account][1]
        read.reply.time, read.reply.done.results[0].value = old.time, old.keys[0].value

    def versions_one_falls(self) -> None:
        self.find("done", '"plain/0"', "add {").reply.version = 1

    def rules_a_debit_passes_a_freeze(self) -> None:
        thaw = self.find("done", "eur/f", "ACCOUNT_STATE_OPEN", fits=self.is_followed_by_a_payment)
        thaw.legs[0].ops[0].set_rules.state = pb.ACCOUNT_STATE_FROZEN
        rules = self.change(thaw, 0).keys[-1]
        rules.value = rules.value.replace(b"open", b"frozen")

    def is_followed_by_a_payment(self, request: Request) -> bool:
        later = [
            it for it in self.record.history[request.message.account] if it.time > request.time
        ]
        return bool(later and later[0].memo)

    def rules_a_debit_passes_its_floor(self) -> None:
        self.payment().legs[0].ops[-1].add.floor = 10**9

    def rules_a_payment_is_declined_for_nothing(self) -> None:
        """As frozen, at a time when its account had just been opened."""
        payment = self.find("aborted", "reason: FROZEN")
        account = payment.legs[payment.reply.aborted.leg].account
        payment.reply.time = self.record.history[account][0].time

    def hold_of_a_capture(self) -> tuple[Any, list[Any]]:
        name = self.find("done", "release", "memo").legs[0].ops[0].release.id
        holds = (it for it in self.record.writes.values() if it.legs[0].ops[0].hold.id == name)
        hold = next(holds)
        keys = [it for change in self.record.history[hold.message.account] for it in change.keys]
        return hold, [it for it in keys if it.key == b"quillmark/hold/" + name]

    def holds_a_capture_follows_the_expiry(self) -> None:
        hold, records = self.hold_of_a_capture()
        hold.legs[0].ops[0].hold.lifetime_nanos = 0
        for it in records:
            it.value = b"%s %d" % (it.value.rsplit(b" ", 1)[0], hold.time)

    def holds_more_is_captured_than_was_held(self) -> None:
        self.find("done", "release", "memo").legs[0].ops[0].release.amount = 1000

    def now_a_later_write_gets_an_earlier_time(self) -> None:
        rows = self.record.rows["now"]
        sent, got, time = rows[len(rows) // 8]
        rows.append((sent, got, time + SECOND * 5))

    def now_it_misses_an_acknowledged_write(self) -> None:
        payment = self.payment()
        self.record.rows["now"].append((payment.got + 1, NEVER, payment.time - 1))

    def statements_a_line_is_missing(self) -> None:
        del self.find("done", "statement", "more").reply.done.results[0].statement.changes[1]

    def cuts_a_sum_is_off_by_one(self) -> None:
        sums = next(it[-1] for it in self.record.rows["sum"] if "EUR" in it[-1])
        sums["EUR"] = sums["EUR"][0] + 1, sums["EUR"][1]

    def cuts_an_export_lacks_a_key(self) -> None:
        *facts, text, is_restored = self.record.rows["export"].pop()
        self.record.rows["export"].append((*facts, text.split("\n", 1)[1], is_restored))

    def feed_a_change_is_left_out(self) -> None:
        name, rows = self.payment().id, self.record.rows["batch"]
        rows[:] = [it for it in rows if name not in it[1]]

    def shifted(self, seconds: int) -> Copy:
        """A payment's only copy, moved so that its date is that far ahead of its answer."""
        payment = self.payment()
        copy: Copy = payment.copies[0]
        copy.got = payment.time - self.record.wall_offset - seconds * SECOND
        copy.sent = copy.got - SECOND
        return copy

    def dates_a_write_is_dated_late(self) -> None:
        copy = self.payment().copies[0]
        copy.sent, copy.got = copy.sent - 9 * SECOND, copy.sent - 8 * SECOND

    def dates_one_is_further_ahead_than_the_clocks_with_which_all_started(self) -> None:
        self.record.rows["wrong start"].append((self.shifted(8).got - 1, 4 * SECOND))

    def dates_one_is_ahead_before_all_start_with_wrong_clocks(self) -> None:
        self.record.rows["wrong start"].append((self.shifted(4).got + 1, 20 * SECOND))

    def dates_one_is_behind_after_all_start_with_clocks_that_are_behind(self) -> None:
        self.record.rows["wrong start"].append((self.shifted(-5).got - 1, -20 * SECOND))

    def deadlines_a_late_write_ran(self) -> None:
        self.payment().message.deadline_unix_micros -= 60 * 10**6

    def removals_a_removed_replica_leads(self) -> None:
        got, node, group, replica = self.record.rows["removed"][0]
        self.record.rows["role"].append((got + 1, node, group, replica, pb.ReplicaStatus.LEADER))

    def processes_a_node_crashes(self) -> None:
        self.record.rows["exit"].append((1, 101, 0))


def is_caught(folder: Path, lie: str) -> bool:
    liar = Liar(folder)
    getattr(liar, lie)()
    broken = judge(liar.rows()).broken
    caught = lie.split("_")[0] in broken
    print("caught" if caught else "MISSED", lie.replace("_", ": ", 1).replace("_", " "), flush=True)
    return caught


def main(folder: Path) -> bool:
    if (verdict := judge(Liar(folder).rows())).broken:
        print("The record is not true to begin with:", verdict.examples)
        return False
    lies = [it for it in vars(Liar) if it.split("_")[0] in verdict.checked]
    with ProcessPoolExecutor(2, max_tasks_per_child=1) as pool:
        caught = [*pool.map(is_caught, [folder] * len(lies), lies)]
    print(f"{sum(caught)} of {len(lies)} lies were caught.")
    return all(caught)


if __name__ == "__main__":
    sys.exit(not main(Path(sys.argv[1])))
