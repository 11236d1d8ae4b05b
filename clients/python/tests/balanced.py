"""New clients pay through a load balancer alone. Its arguments are that, and the certificates."""

import socket
import sys

from quillmark import Client, credentials, routing

nowhere = socket.socket()
nowhere.bind(("127.0.0.1", 0))
read_map = routing.Map.__init__


def read_map_of_unreachable_nodes(self, pages):
    read_map(self, pages)
    self.addresses = dict.fromkeys(self.addresses, f"127.0.0.1:{nowhere.getsockname()[1]}")


routing.Map.__init__ = read_map_of_unreachable_nodes
for key in range(8):
    with Client([sys.argv[1]], credentials(sys.argv[2]), timeout=30) as client:
        client.transfer("bank", "alice", 1, key=str(key), floor=None)
