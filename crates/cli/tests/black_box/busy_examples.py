"""Runs an example again, against a ledger that has become too busy to say what the first run did."""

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


globals()[sys.argv[1]](*sys.argv[2:])
