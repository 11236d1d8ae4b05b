"""Which node to send a request to."""

from bisect import bisect_right

import xxhash

from . import quillmark_pb2 as wire

MAX_HINTS = 65_536


class Map:
    """Where groups should be, amended by where their leaders were last found."""

    def __init__(self, pages: list[wire.ClusterMap]):
        self.cluster, self.groups = pages[0].cluster, pages[0].groups
        self.addresses = {node.id: node.client_address for page in pages for node in page.nodes}
        self._starts = [span.start for page in pages for span in page.spans]
        self._nodes = [tuple(span.nodes) for page in pages for span in page.spans]
        self._hints: dict[int, int] = {}

    def group_of(self, account: bytes) -> int:
        return xxhash.xxh3_64_intdigest(account) * self.groups >> 64

    def keep_hints(self, older: "Map") -> None:
        """A map says where leaders should be, so a newer one knows no better where they are."""
        self._hints = older._hints

    def candidates(self, group: int) -> tuple[int, ...]:
        """The nodes to try, the likeliest leader first."""
        members, hint = self._members(group), self._hints.get(group)
        if hint in members:
            place = members.index(hint)
            return members[place:] + members[:place]
        return (hint, *members) if hint in self.addresses else members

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

    def _members(self, group: int) -> tuple[int, ...]:
        return self._nodes[bisect_right(self._starts, group) - 1]
