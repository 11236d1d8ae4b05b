"""Moves money between two accounts exactly once, even if this program dies between the legs.

    python transfer.py ADDRESS send ID FROM TO AMOUNT [--crash]
    python transfer.py ADDRESS resume FROM

A request is atomic within one account only. So both legs put the same entry, which describes the
whole transfer, and each is guarded by that entry's key and runs once. The debit also notes what is
still owed, and anyone may finish that later, as often as they like. Each payer has IDs of its own.

This is the convention of docs/backup.md, so examples/finish_transfers.py mends it after a restore.
"""

import hashlib
import json
import os
import sys
from urllib.parse import quote

from quillmark import Aborted, Client, Error, Op, ops

ENTRY, OWED, KEY_BYTES = "transfer/", "owed/", 256


class Impossible(Exception):
    """The transfer, or one of its legs, cannot be made as things are."""


def name_of(transfer: str, payer: str) -> str:
    """No two transfers have the same, whatever their payers and IDs contain."""
    name = f"{quote(payer, safe='')}/{quote(transfer, safe='')}"
    return name if len(ENTRY + name) <= KEY_BYTES else hashlib.sha256(name.encode()).hexdigest()


def entry_of(payer: str, payee: str, amount: int) -> str:
    return json.dumps({"from": payer, "to": payee, "amount": amount}, separators=(",", ":"))


def leg(name: str, entry: str, delta: int, floor: int | None = None) -> list[Op]:
    key = ENTRY + name
    return [ops.expect(key, None), ops.put(key, entry), ops.add("balance", delta, floor)]


def run_once(client: Client, account: str, entry: str, operations: list[Op]) -> None:
    """A leg has run already only if its guard finds the very same entry."""
    try:
        client.execute(account, operations)
    except Aborted as aborted:
        if aborted.op != 0 or aborted.current != entry.encode():
            raise


def debit(client: Client, transfer: str, payer: str, payee: str, amount: int) -> None:
    if amount <= 0 or payer == payee:
        raise Impossible("it needs two accounts and a positive amount")
    if "\0" in payer + payee:
        raise Impossible("no command line could name that account, to mend it after a restore")
    name, entry = name_of(transfer, payer), entry_of(payer, payee, amount)

    # Rehearses the credit, with a last operation that always aborts it.
    credit = leg(name, entry, amount)
    try:
        run_once(client, payee, entry, [*credit, ops.expect(ENTRY + name, None)])
    except Aborted as aborted:
        if aborted.op < len(credit):
            raise Impossible(f"the credit would fail: {aborted}") from None

    operations = leg(name, entry, -amount, floor=0)
    operations += [ops.expect(OWED + name, None), ops.put(OWED + name, entry)]
    # Version 0.2 of this program had a guard of its own, and may have made the transfer.
    if len(old_guard := f"sent/{transfer}".encode()) <= KEY_BYTES:
        operations.append(ops.expect(old_guard, None))
    try:
        run_once(client, payer, entry, operations)
    except Aborted as aborted:
        why = "insufficient funds" if aborted.reason == "BELOW_FLOOR" else str(aborted)
        raise Impossible(why) from None


def finish(client: Client, payer: str) -> dict[str, Exception]:
    """Credits all that the payer owes. Returns what may still be owed, by name, each with its reason."""
    stuck, start, end = {}, OWED.encode(), OWED[:-1] + "0"
    while owed := client.execute(payer, [ops.scan(start, end)]).results[0].entries:
        for key, value in owed:
            name, start = key.decode(errors="replace").removeprefix(OWED), key + b"\0"
            try:
                order, entry = json.loads(value), value.decode()
                if "from" not in order:
                    raise Impossible("finish it with version 0.2 of this program, which began it")
                run_once(client, order["to"], entry, leg(name, entry, order["amount"]))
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
                run_once(client, payee, entry, leg(name, entry, int(amount)))
                stuck.pop(name, None)
                is_done = True
            except Error as error:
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
