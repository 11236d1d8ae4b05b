"""Rule 3 of "Ledger time": the graph of conflicts and real time has no cycle."""

import heapq
from collections import defaultdict
from enum import Enum
from itertools import groupby, pairwise

from record import NEVER, Request, Verdict


class Use(Enum):
    READ = 1
    POST = 2
    WRITE = 3


class Graph:
    def __init__(self, verdict: Verdict) -> None:
        self.verdict = verdict
        self.later: defaultdict[Request, list[Request]] = defaultdict(list)
        self.waits: dict[Request, int] = {}

    def edge(self, first: Request, second: Request) -> None:
        self.later[first].append(second)
        self.waits[second] += 1

    def add_conflicts(self, uses: list[tuple[Request, Use]]) -> None:
        """Takes the uses of one key in the order of the replay. Reads commute, and so do posts."""
        for request, _ in uses:
            self.waits.setdefault(request, 0)
        by_kind = groupby(uses, lambda it: it[0] if it[1] is Use.WRITE else it[1])
        batches = [[it[0] for it in batch] for _, batch in by_kind]
        for first, second in pairwise(batches):
            if times := {it.time for it in first} & {it.time for it in second} - {0}:
                self.verdict.demand("serializable", False, "share", times, first[-1], second[0])
            if len(first) > 1 and len(second) > 1:
                barrier = Request(None, b"", sent=0)
                self.waits[barrier] = 0
                for it in first:
                    self.edge(it, barrier)
                first = [barrier]
            for a in first:
                for b in second:
                    self.edge(a, b)

    def check(self) -> None:
        """Sorts it topologically. A request is ready once all that preceded it in time are done."""
        by_answer = sorted((it for it in self.waits if it.got < NEVER), key=lambda it: -it.got)
        ready = [(it.sent, id(it), it) for it, waits in self.waits.items() if not waits]
        heapq.heapify(ready)
        while ready:
            while by_answer and by_answer[-1] not in self.waits:
                by_answer.pop()
            sent, _, request = heapq.heappop(ready)
            if by_answer and by_answer[-1].got < sent < NEVER:
                self.report([*self.path_to(by_answer[-1])])
                return
            del self.waits[request]
            self.verdict.checked["serializable"] += request.message is not None
            for it in self.later.get(request, ()):
                self.waits[it] -= 1
                if not self.waits[it]:
                    heapq.heappush(ready, (it.sent, id(it), it))
        if self.waits:
            self.report(self.path_to(next(iter(self.waits))))

    def path_to(self, request: Request) -> list[Request]:
        earlier = {b: a for a in self.waits for b in self.later.get(a, ())}
        path = {request: None}
        while (found := earlier.get(request)) and found not in path:
            request, path[found] = found, None
        return [it for it in path if it.message is not None]

    def report(self, path: list[Request]) -> None:
        facts = f"a cycle of {len(path)}, in which each must follow the next", *path[:3], path[-1]
        self.verdict.demand("serializable", False, *facts)
