"""Posts an entry to an account's ledger: exactly once, and never overdrawing it.

    scripts/setup
    quillmark up --data /tmp/quillmark &
    .venv/bin/python examples/post_entry.py 127.0.0.1:7101 alice salary-1 2500
    .venv/bin/python examples/post_entry.py 127.0.0.1:7101 alice rent-1 -900

Run a line twice, or spend more than is there, to see each guard at work. It exits 0 only if
the entry, with this amount, is in the ledger.
"""

import random
import sys
import time
import uuid
from pathlib import Path

import grpc

# Compiles the .proto on import. An application would run grpc_tools.protoc in its build instead.
sys.path.append(str(Path(__file__).resolve().parent.parent / "crates/api/proto/proto"))
api, services = grpc.protos_and_services("quillmark.proto")

PATIENCE_SECONDS = 20
ATTEMPT_SECONDS = 2


def post(ledger, account, entry, amount):
    # The entry's own key guards against duplicates for ever, even across a crash of this program.
    key = f"entry/{entry}".encode()
    # Only a withdrawal has a floor: a deposit is welcome even if it leaves the account overdrawn.
    floor = 0 if amount < 0 else None
    deadline = time.time() + PATIENCE_SECONDS
    request = api.Request(
        account=account.encode(),
        ops=[
            api.Op(expect=api.Expect(key=key)),
            api.Op(put=api.Put(key=key, value=str(amount).encode())),
            api.Op(add=api.Add(key=b"balance", delta=amount, floor=floor)),
        ],
        # Copies with the same id and deadline run at most once, and all get the same answer.
        request_id=uuid.uuid4().bytes,
        deadline_unix_micros=int(deadline * 1e6),
    )
    reply = execute(ledger, request, deadline)
    if reply.HasField("done"):
        return f"posted; the balance is {reply.done.results[2].value.decode()}"
    if reply.aborted.reason == api.Aborted.MISMATCH:
        posted = reply.aborted.current.decode(errors="replace")
        if posted == str(amount):
            return "already posted"
        sys.exit(f"not posted: the entry exists with a different amount, {posted}")
    if reply.aborted.reason == api.Aborted.BELOW_FLOOR:
        sys.exit("not posted: insufficient funds")
    sys.exit(f"not posted: {api.Aborted.Reason.Name(reply.aborted.reason)}")


def execute(ledger, request, deadline):
    """Sends the same request until it is answered, or can no longer be."""
    in_doubt, refusal, pause, patience = False, "EXPIRED", 0.01, ATTEMPT_SECONDS
    while time.time() < deadline:
        try:
            return ledger.Execute(request, timeout=patience)
        except grpc.RpcError as error:
            if error.code() == grpc.StatusCode.DEADLINE_EXCEEDED:
                patience *= 2  # The node may only be slow.
            # Only this trailer says that a copy had no effect. Any other error leaves that open.
            trailers = dict(error.trailing_metadata() or ())
            refusal = trailers.get("quillmark-refusal", "OUTCOME_UNKNOWN")
        in_doubt = in_doubt or refusal == "OUTCOME_UNKNOWN"
        if refusal not in ("BUSY", "NOT_LEADER", "OUTCOME_UNKNOWN"):
            break
        time.sleep(random.uniform(pause, 2 * pause))
        pause = min(2 * pause, 0.5)
    if in_doubt:
        sys.exit("outcome unknown: post the same entry again to find out")
    # Its guard was never read, so this says nothing of the ledger.
    sys.exit(f"{refusal}: this run had no effect, but an earlier one may have posted the entry")


if __name__ == "__main__":
    if len(sys.argv) != 5:
        sys.exit("usage: post_entry.py HOST:PORT ACCOUNT ENTRY AMOUNT")
    address, account, entry, amount = sys.argv[1:]
    # The refusal of a copy that gRPC resends unseen would pass for that of the first.
    with grpc.insecure_channel(address, [("grpc.enable_retries", 0)]) as channel:
        print(post(services.LedgerStub(channel), account, entry, int(amount)))
