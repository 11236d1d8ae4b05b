"""A client's links, and which of them can be used."""

import random
import time
from collections.abc import Collection, Iterable

import grpc

from .link import Link
from .names import lookup_seconds
from .node import Node
from .routing import Map

# A failover takes no longer. A leader that is missed for so long may be one that others can reach.
RELAY_AFTER_SECONDS = 0.5
# Meanwhile a node that has room may become the leader.
LONGEST_REST_SECONDS = 0.5
# How many names are looked up at once, since some nodes may be down.
LOOKUPS = 3


class Links(dict[int, Link]):
    """By node. A seed that the map does not list, such as a forwarded port, has a negative key."""

    def __init__(self, seeds: Collection[str], credentials: grpc.ChannelCredentials | None):
        self._seeds, self._credentials = seeds, credentials
        self._cluster = ""
        self._addresses: dict[int, str] = {}
        self._relay_from: dict[int, float] = {}

    def follow(self, routes: Map) -> None:
        listed = set(routes.addresses.values())
        seeds = {-place: it for place, it in enumerate(self._seeds, 1) if it not in listed}
        self._cluster, self._addresses = routes.cluster, routes.addresses | seeds
        # Whoever has a node's old address may keep its link open for ever.
        for node, link in self.items():
            if link.node.address != self._addresses.get(node):
                link.close()

    def close(self) -> None:
        """No new link is made until it follows a map again."""
        for link in self.values():
            link.close()
        self.clear()
        self._addresses = {}

    def first_usable(self, nodes: Iterable[int]) -> int | None:
        for node in nodes:
            if self._is_usable(node):
                self._relay_from.pop(node, None)
                return node
            link = self.get(node)
            wait = link.patience.stretch(RELAY_AFTER_SECONDS) if link else RELAY_AFTER_SECONDS
            self._relay_from.setdefault(node, time.monotonic() + wait)
        return None

    def any_relay(self, nodes: Collection[int]) -> int | None:
        """One of the nodes, or a seed. A seed goes before those that may be out of reach too."""
        choices = [*nodes, *(it for it in self._addresses if it < 0)]
        random.shuffle(choices)
        choices.sort(key=lambda it: 1 if it < 0 else 0 if self._is_connected(it) else 2)
        return self.first_usable(choices)

    def is_out_of_reach(self, node: int) -> bool:
        if self.first_usable([node]) is not None:
            return False
        if self.is_busy(node):
            return self[node].takes_relays
        return time.monotonic() >= self._relay_from[node]

    def is_busy(self, node: int) -> bool:
        """Whether it has no room for this client's stream."""
        return node in self and self[node].is_busy

    def busy_seconds(self, nodes: Iterable[int]) -> float:
        """How long a request may as well rest, since some of these have no room for a stream."""
        tries = [self[it].retry_at or 0 for it in nodes if self.is_busy(it)]
        return min(min(tries, default=0) - time.monotonic(), LONGEST_REST_SECONDS)

    def unanswering(self, nodes: Iterable[int]) -> list[str]:
        """The addresses of those that have been tried in vain."""
        return [self[it].node.address for it in nodes if it in self and not self._is_connected(it)]

    def connected(self) -> list[Node]:
        return [link.node for node, link in self.items() if self._is_connected(node)]

    def connect_by_name(self) -> None:
        """Begins links to a few addresses that have host names. A link outwaits a slow lookup."""
        named = [node for node, address in self._addresses.items() if lookup_seconds(address)]
        for node in random.sample(named, min(len(named), LOOKUPS)):
            self._is_usable(node)

    def _is_connected(self, node: int) -> bool:
        return node in self and self[node].is_trusted and self[node].has_connected

    def _is_usable(self, node: int) -> bool:
        """Whether the node should get requests now. Asking is what connects, and reconnects."""
        link, address = self.get(node), self._addresses.get(node)
        if address is None:
            return False
        if link is None or (link.retry_at is not None and link.retry_at <= time.monotonic()):
            connection = Node(address, self._credentials, self._cluster)
            link = link.successor(connection) if link else Link(connection, is_trusted=True)
            self[node] = link
        return link.is_trusted
