"""Finds the transfers of which a restored ledger has only one leg, and says how to finish them.

    quillmark export > ledger.jsonl &&
      python3 examples/finish_transfers.py < ledger.jsonl > finish.sh

It takes transfers to be made as clients/python/examples/transfer.py makes them. A missing entry may
have been deleted, and not lost. So it pays only a credit that its payee has marked under `due/`,
with the mark that its payer has under `sent/`, unless --none-deleted vouches that no entry under
`transfer/` has ever been deleted.

Running a command that it prints twice does no harm. It names whatever it cannot mend, and then exits 1.
So does the shell, which also does if a command has failed.
"""

import argparse
import json
import shlex
import sys


def order_in(record):
    try:
        order = json.loads(record["value"])
        return order.get("from"), order["to"], order["amount"]
    except (AttributeError, KeyError, ValueError):
        return None, None, None


def records():
    for number, line in enumerate(sys.stdin.buffer, 1):
        if not line.strip():
            continue
        try:
            record = json.loads(line)
        except ValueError as error:
            sys.exit(f"Line {number} is not JSON in UTF-8 ({getattr(error, 'msg', error)}). Export again.")
        if not isinstance(record, dict) or not all(
            isinstance(record.get(it, record.get(f"{it}_base64")), str) for it in ("account", "key", "value")
        ):
            sys.exit(f"Line {number} lacks an account, a key or a value, so `quillmark export` did not write it.")
        yield record


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
# Gains the mending of every lone leg. Off because it pays a second time each leg whose entry has
# been deleted. Pass it only if none has: journal/55-deleted-entries.md.
parser.add_argument("--none-deleted", action="store_true")
none_deleted = parser.parse_args().none_deleted

lone_legs, lone_old_legs, marks, debited_marks, problems = {}, {}, {}, set(), []
for record in records():
    account, key = record.get("account"), record.get("key", "")
    if key.startswith("due/"):
        marks[account, key] = record.get("value")
    elif key.startswith("transfer/"):
        payer, payee, amount = order_in(record)
        names_accounts = all(isinstance(it, str) and "\0" not in it for it in (payer, payee))
        if not names_accounts or type(amount) is not int or [payer, payee].count(account) != 1:
            problems.append((record, "it describes no transfer between this account and another"))
        # The key alone would take the legs of two transfers with one id for a pair.
        elif lone_legs.setdefault((key, payer, payee, amount), record)["account"] != account:
            del lone_legs[key, payer, payee, amount]
    elif key.startswith(("sent/", "received/")) and (payee := order_in(record)[1]):
        credit = f"received/{account}/{key[len('sent/'):]}" if key.startswith("sent/") else key
        if lone_old_legs.pop((credit, str(payee)), None) is None:
            lone_old_legs[credit, str(payee)] = record
    elif key.startswith("sent/") and record.get("value"):
        debited_marks.add((account, record["value"]))
problems += [(it, "it is a lone leg by version 0.2 of transfer.py") for it in lone_old_legs.values()]

commands = []
for (key, payer, payee, amount), leg in lone_legs.items():
    # No floor: the debit was allowed once, and the deposit that covered it may be missing too.
    account, delta = (payee, amount) if leg["account"] == payer else (payer, -amount)
    operations = ["expect-missing", key, "put", key, leg["value"], "add", "balance", str(delta)]
    due = "due/" + key.removeprefix("transfer/")
    mark = marks.get((payee, due))
    is_due = account == payee and (payer, mark) in debited_marks
    if is_due:
        operations += ["expect", due, mark, "delete", due]
    command = shlex.join(["quillmark", "execute", "--", account, *operations])
    if is_due or none_deleted:
        commands.append(command)
    else:
        why = "cannot tell whether the other leg was lost or its entry deleted, so nothing is paid."
        problems.append((leg, f"{why} Only if it was lost, run: {command}"))

lines = []
if problems:
    lines.append(f'echo "{len(problems)} entries are not mended. finish_transfers.py has named them." >&2')
if commands:
    # A shell goes on after a failure, and exits as its last command did.
    lines += ["failed=0", *(f"{command} || failed=$((failed + 1))" for command in commands)]
    complaint = f"$failed of {len(commands)} commands failed. Export again to see what is left."
    lines.append(f'[ "$failed" = 0 ] || {{ echo "{complaint}" >&2; exit 1; }}')
if problems:
    lines.append("exit 1")
sys.stdout.buffer.writelines(line.encode() + b"\n" for line in lines)

for record, why in problems:
    print(f"Cannot mend {json.dumps(record)}: {why}", file=sys.stderr)
sys.exit(1 if problems else 0)
