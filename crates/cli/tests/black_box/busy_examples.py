"""Runs an example again, against a ledger that has become too busy to say what the first run did."""

import contextlib
import runpy
import sys
from pathlib import Path

import grpc

ROOT = Path(__file__).resolve().parents[4]


class Refused(grpc.RpcError):
    def code(self):
        return grpc.StatusCode.RESOURCE_EXHAUSTED

    def trailing_metadata(self):
        return [("quillmark-refusal", "BUSY")]


class BusyLedger:
    def Execute(self, *_, **__):
        raise Refused


def post_entry():
    sys.path.append(str(ROOT / "examples"))
    import post_entry

    post_entry.PATIENCE_SECONDS = 1
    post_entry.post(BusyLedger(), "alice", "salary", 100)


def transfer(address):
    """The credit is made, and only the note of what is owed cannot be deleted."""
    from quillmark import Busy, Client

    class BusyAtTheEnd(Client):
        def execute(self, account, operations):
            if operations[0].HasField("delete"):
                raise Busy("too busy")
            return super().execute(account, operations)

    example = runpy.run_path(str(ROOT / "clients/python/examples/transfer.py"))
    with BusyAtTheEnd([address], timeout=30) as client:
        is_done = example["main"](client, ["resume", "alice"])
    sys.exit(0 if is_done else 1)


def late_credit(address):
    """The credit aborts among those that are owed, and the run's last attempt makes it."""
    from quillmark import Client, ops

    balances = ["much", "0"]

    class MendedAtTheEnd(Client):
        def execute(self, account, operations):
            if operations[0].HasField("scan"):
                super().execute("bob", [ops.put("balance", balances.pop(0))])
            return super().execute(account, operations)

    example = runpy.run_path(str(ROOT / "clients/python/examples/transfer.py"))
    with MendedAtTheEnd([address], timeout=30) as client, contextlib.redirect_stderr(sys.stdout):
        is_done = example["main"](client, ["send", "1", "alice", "bob", "30"])
    sys.exit(0 if is_done else 1)


globals()[sys.argv[1]](*sys.argv[2:])
