"""Judges a record against each promise: `check.py FOLDER`."""

import gc
import json
import sys
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from api import RUST_CLIENT, SECOND, Message, group_of, pb, read_rows
from cuts import Cuts
from record import NEVER, PROMISES, Peak, Record, Request, Row, Verdict
from replay import replay


def check_history(record: Record, verdict: Verdict) -> None:
    """Finds which writes ran, and at what times."""
    made: defaultdict[bytes, list[Message]] = defaultdict(list)
    for account, changes in record.history.items():
        order = [(it.time, it.request_id) for it in changes]
        verdict.demand("statements", order == sorted(order), "out of order", account)
        for it in changes:
            made[it.request_id].append(it)
    for name, changes in made.items():
        if not verdict.demand("atomic", name in record.writes, "nobody sent", changes[0]):
            continue
        write, accounts = record.writes[name], [it.account for it in changes]
        write.time, legs = changes[0].time, write.legs
        verdict.demand("once", len(accounts) == len({*accounts}), "it ran twice", write)
        wanted = [it.account for it in legs if not it.ops[-1].HasField("expect")]
        first = legs[0].account if write.is_transaction else b""
        facts = write.time, len(wanted), write.message.ops[0].transact.memo, first
        is_whole = {*accounts} == {*wanted} and all(
            (it.time, it.accounts, it.memo, it.first_account) == facts for it in changes
        )
        verdict.demand("atomic", is_whole, write, changes)
        sums: defaultdict[str, int] = defaultdict(int)
        for leg in legs if write.is_transaction else ():
            sums[leg.currency] += leg.ops[-1].add.delta
        verdict.demand("rules", not any(sums.values()), "it does not balance", write)


def check_outcome(write: Request, verdict: Verdict) -> None:
    reply = write.reply
    if reply is not None and reply.HasField("done"):
        if not write.time and write.legs[0].ops[-1].HasField("open_account"):
            write.time = reply.time  # It may have changed nothing, which the replay confirms.
        verdict.demand("durable", write.time == reply.time, write)
        verdict.counts["acknowledged writes"] += 1
    elif reply is not None or write.sent == NEVER:
        verdict.demand("refusals", not write.time, write)
        if reply is None:
            reason = min(it.refusal for it in write.copies)
            verdict.counts[f"refused as {pb.Refusal.Reason.Name(reason)}"] += 1
    else:
        verdict.counts["unknown, and ran" if write.time else "unknown, and did not run"] += 1
    if len(write.copies) == 1 and write.copies[0].node == RUST_CLIENT:
        outcome = "refused" if write.sent == NEVER else "answered" if reply else "unknown"
        verdict.counts[f"{outcome} through the Rust client"] += 1
    if len(write.copies) > 1:
        replies = [it.reply for it in write.copies if it.reply and it.is_answered]
        outcomes = {(it.time, it.done.SerializeToString()) for it in replies if it.done.results}
        outcomes |= {(0, b"") for it in replies if it.HasField("aborted")}
        verdict.demand("once", len(outcomes) <= 1, "its outcomes differ", write)
        verdict.counts["writes that were answered twice"] += len(replies) > 1


def check_versions(record: Record, verdict: Verdict) -> None:
    groups: defaultdict[int, list[tuple[Request, int]]] = defaultdict(list)
    for it in record.requests:
        if it.reply and it.message.ops[0].WhichOneof("kind") not in ("transact", "statement"):
            groups[group_of(it.message.account, record.groups)].append((it, it.reply.version))
    for requests in groups.values():
        shown, used = Peak((it.got, version) for it, version in requests), set()
        for it, version in requests:
            is_right = version >= shown.before(it.sent) + bool(it.time)
            verdict.demand("versions", is_right and not (it.time and version in used), it)
            used |= {version} if it.time else set()


def check_date(record: Record, write: Request, verdict: Verdict) -> None:
    if write.time and write.sent < min([NEVER, *(it[0] for it in record.rows["undated"])]):
        moment = write.time - record.wall_offset
        # It may have run after all nodes had started with clocks that were ahead. Clocks that are
        # behind excuse nothing, since ledger time does not go back.
        starts = record.rows["wrong start"]
        ahead = max([0, *(nanos for at, nanos in starts if write.sent < at < write.got)])
        error = max(write.sent - moment, moment - write.got - ahead, 0) / SECOND
        verdict.note("seconds by which a date was wrong", error)
        verdict.demand("dates", error <= 3, "wrong by", error, write)


def check_deadline(record: Record, write: Request, verdict: Verdict) -> None:
    """A copy can start once it has been sent, and its node is not paused."""
    deadline = write.message.deadline_unix_micros * 1000 - record.wall_offset
    if write.got <= deadline:
        return
    start = NEVER
    for copy in write.copies:
        if not (write.time and copy.refusal):
            pauses = record.rows["pause"]
            ends = [b for nodes, a, b in pauses if a <= copy.sent < b and copy.node in nodes]
            start = min(start, max([copy.sent, *ends]))
    until = min(write.got, start + 10 * SECOND)
    wrong = [
        is_few
        for a, b, _, is_few in record.rows["clocks"]
        if a <= until and start <= b + 5 * SECOND
    ]
    if not all(wrong):
        return
    late = (start - deadline) / SECOND
    if write.time and start < NEVER:
        clocks = "a few clocks wrong" if wrong else "clocks right"
        verdict.note(f"seconds by which a write started late, with {clocks}", late)
    if (1.5 if wrong else 0.01) < late:
        verdict.demand("deadlines", not write.time, "late by", late, write)
    elif write.time and not write.is_transaction and not record.rows["clocks"]:
        # Its date says when it was started, however long it had waited in a node.
        late = (write.time - record.wall_offset - deadline) / SECOND
        verdict.note("seconds by which a plain write was dated after its deadline", late)
        verdict.demand("deadlines", late <= 3, "dated late by", late, write)


def check_nodes(record: Record, verdict: Verdict) -> None:
    removals = defaultdict(list)
    for got, node, group, replica in record.rows["removed"]:
        removals[node, group].append((got, replica))
    verdict.counts["removals"] = len(record.rows["removed"])
    gone = pb.ReplicaStatus.ABSENT, pb.ReplicaStatus.REMOVED
    for sent, node, group, replica, role in record.rows["role"]:
        if bounds := [bound for got, bound in removals[node, group] if got < sent]:
            facts = "node", node, "group", group, "replica", replica, "role", role, "at", sent
            verdict.demand("removals", role in gone or replica > max(bounds), *facts)
    odd = record.rows["exit"] + record.rows["stray"]
    verdict.demand("processes", not odd, *odd[:5])


def judge(rows: Iterable[Row]) -> Verdict:
    gc.disable()
    record, verdict = Record(rows), Verdict()
    check_history(record, verdict)
    for write in record.writes.values():
        check_outcome(write, verdict)
        check_date(record, write, verdict)
        check_deadline(record, write, verdict)
    replay(record, verdict).check()
    check_versions(record, verdict)
    Cuts(record, verdict).check()
    check_nodes(record, verdict)
    verdict.counts["writes sent"] = len(record.writes)
    verdict.counts["reads answered"] = sum(not it.id and it.got < NEVER for it in record.requests)
    verdict.counts["times from Now"] = len(record.rows["now"])
    verdict.counts.update(record.rows["counts"][0][0])
    verdict.troubles = [it[0] for it in record.rows["trouble"]]
    return verdict


def show(verdict: Verdict) -> None:
    for name, count in sorted(verdict.counts.items()):
        print(f"{count:>12,}  {name}")
    for name, value in sorted(verdict.greatest.items()):
        print(f"{value:>12.3f}  most {name}")
    for it in verdict.troubles:
        print("Not judged:", it)
    for it in verdict.examples:
        print("BROKEN", it[:3000])
    for name, words in PROMISES.items():
        state = (
            "BROKEN" if verdict.broken[name] else "held" if verdict.checked[name] else "UNTESTED"
        )
        print(f"{state:<9}{name:<13}{verdict.checked[name]:>11,} checks  {words}.")


if __name__ == "__main__":
    folder = Path(sys.argv[1])
    result = judge(read_rows(folder))
    (folder / "verdict.json").write_text(json.dumps(vars(result)))
    show(result)
    sys.exit(bool(result.broken))
