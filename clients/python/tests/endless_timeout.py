"""A client works however long its timeout is. The argument is a node's address."""

import math
import sys

from quillmark import Client

for timeout in (math.inf, sys.maxsize, 1e10):
    with Client([sys.argv[1]], timeout=timeout) as client:
        client.put("alice", "k", "v")
        assert [*client.accounts()] == [b"alice"]
        assert any(batch.changes for batch in client.follow(0, through=client.now()))
