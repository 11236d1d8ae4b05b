"""Finds the transfers of which a restored ledger has only one leg, and says how to finish them.

    quillmark export > ledger.jsonl &&
      python3 examples/finish_transfers.py < ledger.jsonl > finish.sh

It takes each leg to be one request that adds to `balance`, and puts a key under `transfer/` with the
value {"from": ..., "to": ..., "amount": ...}, as clients/python/examples/transfer.py does. Running a
command that it prints twice does no harm, and the shell exits 1 if any of them has failed. It names
whatever it cannot mend, and then exits 1.
"""

import json
import shlex
import sys


def order_in(record):
    try:
        order = json.loads(record["value"])
        return order.get("from"), order["to"], order["amount"]
    except (AttributeError, KeyError, ValueError):
        return None, None, None


lone_legs, lone_old_legs, problems = {}, {}, []
for line in sys.stdin.buffer:
    record = json.loads(line)
    account, key = record.get("account"), record.get("key", "")
    if key.startswith("transfer/"):
        payer, payee, amount = order_in(record)
        names_accounts = all(isinstance(it, str) and "\0" not in it for it in (payer, payee))
        if not names_accounts or type(amount) is not int or [payer, payee].count(account) != 1:
            problems.append((record, "it describes no transfer between this account and another"))
        # The key alone would take the legs of two transfers with one id for a pair.
        elif lone_legs.pop((key, payer, payee, amount), None) is None:
            lone_legs[key, payer, payee, amount] = record
    elif key.startswith(("sent/", "received/")) and (payee := order_in(record)[1]):
        credit = f"received/{account}/{key[len('sent/'):]}" if key.startswith("sent/") else key
        if lone_old_legs.pop((credit, str(payee)), None) is None:
            lone_old_legs[credit, str(payee)] = record
problems += [(it, "it is a lone leg by version 0.2 of transfer.py") for it in lone_old_legs.values()]

commands = []
for (key, payer, payee, amount), leg in lone_legs.items():
    # No floor: the debit was allowed once, and the deposit that covered it may be missing too.
    account, delta = (payee, amount) if leg["account"] == payer else (payer, -amount)
    operations = ["expect-missing", key, "put", key, leg["value"], "add", "balance", str(delta)]
    commands.append(shlex.join(["quillmark", "execute", "--", account, *operations]))

if commands:
    # A shell goes on after a failure, and exits as its last command did.
    lines = ["failed=0", *(f"{command} || failed=$((failed + 1))" for command in commands)]
    complaint = f"$failed of {len(commands)} commands failed. Export again to see what is left."
    lines.append(f'[ "$failed" = 0 ] || {{ echo "{complaint}" >&2; exit 1; }}')
    sys.stdout.buffer.writelines(line.encode() + b"\n" for line in lines)

for record, why in problems:
    print(f"Cannot mend {json.dumps(record)}: {why}", file=sys.stderr)
sys.exit(1 if problems else 0)
