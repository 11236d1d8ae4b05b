"""Checks what shows the ledger as of one time: `Now`, statements, sums, exports and the feed."""

import json
from bisect import bisect_right
from collections import defaultdict

from api import pb
from model import RULES
from record import Peak, Record, Verdict


class Cuts:
    def __init__(self, record: Record, verdict: Verdict) -> None:
        self.record, self.verdict = record, verdict
        self.times = {name: [it.time for it in its] for name, its in record.history.items()}
        self.ran = [it for it in record.writes.values() if it.time]
        self.shown = [(it.got, it.time) for it in self.ran]

    def check(self) -> None:
        self.check_feed()
        self.check_statements()
        shown = Peak(self.shown)
        for sent, _, time in self.record.rows["now"]:
            self.verdict.demand("now", time >= shown.before(sent), "Now gave", time, "at", sent)
        for it in self.ran:
            past = self.record.past.before(it.sent)
            self.verdict.demand("now", it.time > past, "Now had given", past, it)
        for sent, _, time, *_ in self.record.rows["sum"] + self.record.rows["export"]:
            self.verdict.demand("cuts", time >= shown.before(sent), "a stale cut", time, sent)
        self.check_sums()
        self.check_exports()

    def value_at(self, account: bytes, key: bytes, time: int) -> bytes | None:
        changes = self.record.history[account]
        for index in range(bisect_right(self.times[account], time) - 1, -1, -1):
            for it in changes[index].keys:
                if it.key == key:
                    return it.value if it.HasField("value") else None
        return None

    def check_statements(self) -> None:
        acknowledged: dict[bytes, Peak] = {}
        for request in self.record.requests:
            if not request.reply or not request.message.ops[0].HasField("statement"):
                continue
            account, query = request.message.account, request.message.ops[0].statement
            page = request.reply.done.results[0].statement
            if account not in acknowledged:
                writes = (
                    self.record.writes.get(it.request_id) for it in self.record.history[account]
                )
                acknowledged[account] = Peak((it.got, it.time) for it in writes if it)
            is_current = page.through >= acknowledged[account].before(request.sent)
            end = bisect_right(self.times[account], page.through)
            start = max(end - len(page.changes), 0)
            true = self.record.stored[account][start:end][::-1]
            is_exact = [it.SerializeToString() for it in page.changes] == true
            is_exact &= page.more == (start > 0) and bool(true) == (end > 0)
            value = self.value_at(account, query.keys[0], page.through)
            is_exact &= [it.value for it in page.values] == ([] if value is None else [value])
            facts = "current", is_current, "exact", is_exact, request
            self.verdict.demand("statements", is_current and is_exact, *facts)
            self.shown += [(request.got, it.time) for it in page.changes[:1]]

    def check_sums(self) -> None:
        currencies = {}
        for account, changes in self.record.history.items():
            rules = [it.value for change in changes[:1] for it in change.keys if it.key == RULES]
            currencies[account] = rules[0].split()[0].decode() if rules else ""
        for _, _, time, prefix, sums in self.record.rows["sum"]:
            true: dict[str, tuple[int, int]] = {}
            for account, currency in currencies.items():
                has_money = account.startswith(prefix) and not account.startswith(b"plain/")
                if has_money and (value := self.value_at(account, b"balance", time)) is not None:
                    total, count = true.get(currency, (0, 0))
                    true[currency] = total + int(value), count + 1
            balances = prefix or not any(total for total, _ in sums.values())
            self.verdict.demand("cuts", sums == true and balances, time, prefix, sums, "not", true)
            self.verdict.counts["sums"] += 1

    def check_exports(self) -> None:
        state: dict[tuple[bytes, bytes], bytes] = {}
        done = 0
        for _, _, time, text, is_restored in sorted(
            self.record.rows["export"], key=lambda it: it[2]
        ):
            for account, changes in self.record.history.items():
                times = self.times[account]
                for change in changes[bisect_right(times, done) : bisect_right(times, time)]:
                    for it in change.keys:
                        state[account, it.key] = it.value
                        if not it.HasField("value"):
                            del state[account, it.key]
            done = time
            lines = map(json.loads, text.splitlines())
            found = {
                (it["account"].encode(), it["key"].encode()): it["value"].encode() for it in lines
            }
            differences = [*found.items() ^ state.items()][:4]
            self.verdict.demand("cuts", not differences, "an export", time, differences)
            self.verdict.counts["restored backups" if is_restored else "exports"] += 1

    def check_feed(self) -> None:
        places = {it: index for its in self.record.stored.values() for index, it in enumerate(its)}
        due = [(t, name, index) for name, its in self.times.items() for index, t in enumerate(its)]
        due.sort(reverse=True)
        seen: defaultdict[bytes, int] = defaultdict(int)
        watermark = 0
        for got, data in self.record.rows["batch"]:
            batch = pb.ChangeBatch.FromString(data)
            for change in batch.changes:
                if change.time <= self.record.end:
                    index, account = places.get(change.SerializeToString(), -1), change.account
                    self.verdict.demand("feed", 0 <= index <= seen[account], "wrong", got, change)
                    seen[account] = max(seen[account], index + 1)
            self.shown.append((got, max((it.time for it in batch.changes), default=0)))
            self.verdict.demand("feed", batch.watermark >= watermark, "the watermark fell", got)
            watermark = batch.watermark
            while due and due[-1][0] <= watermark:
                if (passed := due.pop())[2] >= seen[passed[1]]:
                    self.verdict.demand("feed", False, "the watermark passed", passed, got)
        self.verdict.demand("feed", not due, "it never reached the end")
        for code, details in self.record.rows["feed error"]:
            is_final = code in ("OUT_OF_RANGE", "FAILED_PRECONDITION", "INVALID_ARGUMENT")
            self.verdict.demand("feed", not is_final, code, details)
