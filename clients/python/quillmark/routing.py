"""Which node to send a request to."""

import math
import random
import time
from array import array
from bisect import bisect_right

import xxhash

from . import quillmark_pb2 as wire

# A request for so many spans is sure to cover a page, and takes a few milliseconds to read.
PAGE_GROUPS = 4_096
# One refresh fetches no more, so that it soon hears of the nodes again.
PAGES_AT_ONCE = 32
MAX_HINTS = 65_536
# How long a hint that names an unwilling node is kept, since that node is about to hand the group over.
FLEETING_SECONDS = 1.0
# The same for those from before it was unwilling. Nodes may differ on that for a moment.
SOON_SECONDS = 0.1


class Spans:
    """Those of one reply, which covers one page or many."""

    def __init__(self, reply: wire.ClusterMap, copysets: dict[tuple[int, ...], tuple[int, ...]]):
        self.version = reply.version
        self.starts = array("Q", (span.start for span in reply.spans))
        self.nodes = [copysets.setdefault(it := tuple(span.nodes), it) for span in reply.spans]


class Map:
    """Where groups should be, amended by where their leaders were last found.

    It is a cache of the map's pages. A page is fetched once one of its groups has been sought in the wrong place,
    and until then the nodes' redirects serve.
    """

    def __init__(self, pages: list[wire.ClusterMap]):
        self.cluster, self.groups = pages[0].cluster, pages[0].groups
        self._version = pages[0].version
        self.addresses: dict[int, str] = {}
        self._pages: dict[int, Spans] = {}
        self._copysets: dict[tuple[int, ...], tuple[int, ...]] = {}  # So that spans share them.
        self._doubted: dict[int, None] = {}  # Pages, the earliest doubt first.
        for page in pages:
            self.add(page)
        # The nodes to ask about a page that it lacks. Clients differ, and so share out the redirects.
        self._guides = random.choice(self._pages[0].nodes)
        self._hints: dict[int, int] = {}
        self._unwilling = set(pages[0].unwilling)
        self._purge_at = math.inf  # When the hints that name those are to be dropped.

    def add(self, reply: wire.ClusterMap) -> None:
        """Takes the pages that a reply covers in full."""
        self.addresses = {node.id: node.client_address for node in reply.nodes} | self.addresses
        start, end = reply.spans[0].start, reply.spans[-1].end
        last = (end - 1 if end == self.groups else end - PAGE_GROUPS) // PAGE_GROUPS
        pages = range((start + PAGE_GROUPS - 1) // PAGE_GROUPS, last + 1)
        self._pages.update(dict.fromkeys(pages, Spans(reply, self._copysets)))

    def doubt(self, group: int) -> None:
        """Has the next refresh fetch the group's page, unless it is current."""
        self._doubted[group // PAGE_GROUPS] = None

    def next_to_fetch(self, newer: "Map") -> int | None:
        """The first group of a doubted page that neither map has in the version of the `newer`."""
        while self._doubted:
            del self._doubted[page := next(iter(self._doubted))]
            known = self._pages.get(page)
            if page not in newer._pages and (known is None or known.version != newer._version):
                return page * PAGE_GROUPS
        return None

    def group_of(self, account: bytes) -> int:
        return xxhash.xxh3_64_intdigest(account) * self.groups >> 64

    def keep_hints(self, older: "Map") -> None:
        """A map says where leaders should be, so a newer one knows no better where they are.

        The older pages are hints too, and most of what they say is still true.
        """
        self._pages, self._doubted = older._pages | self._pages, older._doubted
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
        self.doubt(group)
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
        spans = self._pages.get(group // PAGE_GROUPS)
        return spans.nodes[bisect_right(spans.starts, group) - 1] if spans else self._guides
