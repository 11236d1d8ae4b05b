"""Which node to send a request to."""

import math
import time
from bisect import bisect_right

import xxhash

from . import quillmark_pb2 as wire

MAX_HINTS = 65_536
# How long a hint that names an unwilling node is kept, since that node is about to hand the group over.
FLEETING_SECONDS = 1.0
# The same for those from before it was unwilling. Nodes may differ on that for a moment.
SOON_SECONDS = 0.1


class Map:
    """Where groups should be, amended by where their leaders were last found."""

    def __init__(self, pages: list[wire.ClusterMap]):
        self.cluster, self.groups = pages[0].cluster, pages[0].groups
        self.addresses = {node.id: node.client_address for page in pages for node in page.nodes}
        self._starts = [span.start for page in pages for span in page.spans]
        self._nodes = [tuple(span.nodes) for page in pages for span in page.spans]
        self._hints: dict[int, int] = {}
        self._unwilling = set(pages[0].unwilling)
        self._purge_at = math.inf  # When the hints that name those are to be dropped.

    def group_of(self, account: bytes) -> int:
        return xxhash.xxh3_64_intdigest(account) * self.groups >> 64

    def keep_hints(self, older: "Map") -> None:
        """A map says where leaders should be, so a newer one knows no better where they are."""
        self._hints = older._hints
        self._unwilling, self._purge_at = older._unwilling, older._purge_at

    def candidates(self, group: int) -> tuple[int, ...]:
        """The nodes to try, the likeliest leader first."""
        if self._purge_at <= time.monotonic():
            kept = {it: node for it, node in self._hints.items() if node not in self._unwilling}
            self._hints, self._purge_at = kept, math.inf
        members, hint = self._members(group), self._hints.get(group)
        if hint in members:
            place = members.index(hint)
            return members[place:] + members[:place]
        if self._unwilling:
            members = tuple(sorted(members, key=self._unwilling.__contains__))
        return (hint, *members) if hint in self.addresses else members

    def note_willingness(self, node: int, refusal: wire.Refusal) -> None:
        """Takes in what a redirect from `node` says of all the groups of two nodes."""
        for it, is_unwilling in (refusal.leader, refusal.leader_unwilling), (node, refusal.unwilling):
            if not is_unwilling:
                self._unwilling.discard(it)
            elif it not in self._unwilling:
                self._unwilling.add(it)
                self._purge_within(SOON_SECONDS)

    def redirect(self, group: int, first: int, failed: int, leader: int = 0) -> None:
        """Notes that `failed` did not serve the group, and named `leader` or nobody.

        `first` was the first candidate when it was chosen.
        """
        if len(self._hints) >= MAX_HINTS:
            self._hints.clear()
        if leader in self.addresses and leader != failed:
            self._hints[group] = leader
        elif self.candidates(group)[0] == first:
            members = self._members(group)
            place = members.index(failed) + 1 if failed in members else 0
            self._hints[group] = members[place % len(members)]
        if self._hints.get(group) in self._unwilling:
            self._purge_within(FLEETING_SECONDS)

    def _purge_within(self, seconds: float) -> None:
        self._purge_at = min(self._purge_at, time.monotonic() + seconds)

    def _members(self, group: int) -> tuple[int, ...]:
        return self._nodes[bisect_right(self._starts, group) - 1]
