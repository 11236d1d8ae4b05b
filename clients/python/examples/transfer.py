"""Moves money between two accounts exactly once, even if this program dies between the legs.

    python transfer.py ADDRESS send ID FROM TO AMOUNT [--crash]
    python transfer.py ADDRESS resume FROM

A request is atomic within one account only. So the payee is first marked as due a credit. The debit
then notes what is owed, and anyone may finish that later, as often as they like: the credit takes the
mark away, and cannot run without it. A mark is random, and counts only if the debit has recorded it.
Both legs put the same entry, which describes the whole transfer.

A missing entry proves nothing, since old ones may be deleted. Where only that would speak for a
payment, this program pays nothing and says so. Each payer has IDs of its own, and keeps each under
`sent/`. Once that key and both entries are deleted, the ID is free for a new transfer.

This is the convention of docs/backup.md, so examples/finish_transfers.py mends it after a restore.
"""

import hashlib
import json
import os
import secrets
import sys
from urllib.parse import quote

from quillmark import Aborted, Client, Error, Op, ops

ENTRY, OWED, DUE, SENT, KEY_BYTES = "transfer/", "owed/", "due/", "sent/", 256


class Impossible(Exception):
    """The transfer, or one of its legs, cannot be made as things are."""


class CannotTell(Impossible):
    """Whether a leg has been made."""

    def __init__(self, account: str):
        super().__init__(
            f"cannot tell whether {account!r} has had its leg, so nothing was paid:"
            " its entry has been deleted, or a restore has lost it"
        )


def name_of(transfer: str, payer: str) -> str:
    """No two transfers have the same, whatever their payers and IDs contain."""
    name = f"{quote(payer, safe='')}/{quote(transfer, safe='')}"
    return name if len(ENTRY + name) <= KEY_BYTES else hashlib.sha256(name.encode()).hexdigest()


def sent_key(transfer: str, payer: str) -> str:
    fits = len((SENT + transfer).encode()) <= KEY_BYTES
    return SENT + (transfer if fits else name_of(transfer, payer))


def entry_of(payer: str, payee: str, amount: int) -> str:
    return json.dumps({"from": payer, "to": payee, "amount": amount}, separators=(",", ":"))


def leg(name: str, entry: str, delta: int, floor: int | None = None) -> list[Op]:
    key = ENTRY + name
    return [ops.expect(key, None), ops.put(key, entry), ops.add("balance", delta, floor)]


def run_once(client: Client, account: str, entry: str, operations: list[Op]) -> bool:
    """Returns whether the leg had run already. It has only if its guard finds the very same entry."""
    try:
        client.execute(account, operations)
    except Aborted as aborted:
        if aborted.op != 0 or aborted.current != entry.encode():
            raise
        return True
    return False


def rehearse(client: Client, account: str, entry: str, operations: list[Op]) -> bool:
    """Like `run_once`, but it changes nothing: the guard comes again at the end, and aborts."""
    try:
        return run_once(client, account, entry, [*operations, operations[0]])
    except Aborted as aborted:
        if aborted.op < len(operations):
            raise
        return False


def mark_as_due(client: Client, name: str, entry: str, payee: str, amount: int) -> bytes | None:
    """Returns the mark, which may be another run's. There is none if the credit has been made."""
    operations, mark = leg(name, entry, amount), secrets.token_hex(8).encode()
    marking = [operations[0], ops.expect(DUE + name, None), ops.put(DUE + name, mark)]
    try:
        rehearse(client, payee, entry, operations)
        return None if run_once(client, payee, entry, marking) else mark
    except Aborted as aborted:
        if aborted.op == 1:  # A rehearsal only puts there.
            return aborted.current
        raise Impossible(f"the credit would fail: {aborted}") from None


def debit(client: Client, transfer: str, payer: str, payee: str, amount: int) -> None:
    if amount <= 0 or payer == payee:
        raise Impossible("it needs two accounts and a positive amount")
    if "\0" in payer + payee:
        raise Impossible("no command line could name that account, to mend it after a restore")
    name, entry = name_of(transfer, payer), entry_of(payer, payee, amount)
    sent = sent_key(transfer, payer)
    guard, *change = leg(name, entry, -amount, floor=0)
    traces = [ops.expect(sent, None), ops.expect(OWED + name, None)]
    operations = [guard, *traces, *change]
    try:
        # A transfer that has been debited needs no new mark.
        if rehearse(client, payer, entry, operations):
            return
        if mark := mark_as_due(client, name, entry, payee, amount):
            notes = [ops.put(sent, mark), ops.put(OWED + name, mark + entry.encode())]
            run_once(client, payer, entry, [*operations, *notes])
        elif client.get(payer, ENTRY + name) != entry.encode():  # Or another run has just made both.
            raise CannotTell(payer)
    except Aborted as aborted:
        if operations[aborted.op] in traces:
            raise CannotTell(payer) from None
        why = "insufficient funds" if aborted.reason == "BELOW_FLOOR" else str(aborted)
        raise Impossible(why) from None


def credit(client: Client, name: str, entry: str, payee: str, amount: int, mark: bytes) -> None:
    guard, *change = leg(name, entry, amount)
    unmark = [ops.expect(DUE + name, mark), ops.delete(DUE + name)]
    try:
        run_once(client, payee, entry, [guard, *unmark, *change])
    except Aborted as aborted:
        if aborted.op == 1:
            raise CannotTell(payee) from None
        raise


def finish(client: Client, payer: str) -> dict[str, Exception]:
    """Credits all that the payer owes. Returns what may still be owed, by name, each with its reason."""
    stuck, start, end = {}, OWED.encode(), OWED[:-1] + "0"
    while owed := client.execute(payer, [ops.scan(start, end)]).results[0].entries:
        for key, value in owed:
            name, start = key.decode(errors="replace").removeprefix(OWED), key + b"\0"
            try:
                mark, brace, rest = value.partition(b"{")
                order, entry = json.loads(brace + rest), (brace + rest).decode()
                credit(client, name, entry, order["to"], order["amount"], mark)
                client.execute(payer, [ops.delete(key)])
            except (Error, Impossible, KeyError, TypeError, ValueError) as error:
                stuck[name] = error
    return stuck


def main(client: Client, arguments: list[str]) -> bool:
    """Returns whether all that was asked for has been credited."""
    match arguments:
        case ["send", transfer, payer, payee, amount, *flags]:
            try:
                debit(client, transfer, payer, payee, int(amount))
            except (Error, Impossible, ValueError) as error:
                sys.exit(f"transfer {transfer!r}: {error}")
            if "--crash" in flags:
                os._exit(9)
            stuck = finish(client, payer)
            name, entry = name_of(transfer, payer), entry_of(payer, payee, int(amount))
            # That nothing is noted as owed proves nothing: a restore may have lost the credit since.
            try:
                mark = client.get(payer, sent_key(transfer, payer)) or b""
                credit(client, name, entry, payee, int(amount), mark)
                stuck.pop(name, None)
                is_done = True
            except (Error, Impossible) as error:
                stuck[name], is_done = error, False
        case ["resume", payer]:
            stuck = finish(client, payer)
            is_done = not stuck
        case _:
            sys.exit(__doc__)
    for name, error in stuck.items():
        # Only an abort shows the payee's account. This run or an earlier one may have credited it.
        state = "is still owed" if isinstance(error, Aborted) else "may still be owed"
        print(f"{name} {state}: {error}", file=sys.stderr)
    return is_done


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    with Client([sys.argv[1]]) as client:
        sys.exit(0 if main(client, sys.argv[2:]) else 1)
