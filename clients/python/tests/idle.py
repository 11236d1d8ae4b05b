"""Connects to its one seed, and makes no call until it knows the addresses on its first line of input.

After a second line it writes to an account. It prints a line at each step.
"""

import sys
import time

from quillmark import Client, discovery

discovery.LOOK_AROUND_SECONDS = 0.1
finders = []
make_finder = discovery.Discovery.__init__
discovery.Discovery.__init__ = lambda self, *rest: finders.append(self) or make_finder(self, *rest)

with Client(sys.argv[1:], timeout=50) as client:
    print("connected", flush=True)
    wanted = set(input().split())
    while not wanted <= finders[0].latest:
        time.sleep(0.01)
    print("seen", flush=True)
    input()
    client.put("alice", "key", "value")
    print("done", flush=True)
