"""Asks for the time and the accounts, once lookups have become slower than the timeout."""

import os
import sys

from quillmark import Client, NotRun


def eventually(call):
    for _ in range(20):
        try:
            return call()
        except NotRun:
            pass
    return call()


os.environ["LOOKUP_SECONDS"] = "0"
with eventually(lambda: Client(sys.argv[1:], timeout=1)) as client:
    os.environ["LOOKUP_SECONDS"] = "3"
    assert eventually(client.now) > 0
    assert eventually(lambda: list(client.accounts())) == []
