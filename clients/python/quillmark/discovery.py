"""Finds the cluster's map among addresses at which another cluster may answer, and lists its accounts."""

import asyncio
import random
from collections.abc import Callable, Iterable
from contextlib import aclosing, suppress

import grpc
from google.protobuf.message import Message

from . import errors
from . import quillmark_pb2 as wire
from .any_node import Question, explain
from .names import lookup_seconds
from .node import CLUSTER_HEADER, M, Node, has_trailer
from .routing import PAGE_GROUPS, PAGES_AT_ONCE, Map

# How long the other seeds are awaited after one has answered, to see whether they all agree.
SECOND_OPINIONS_SECONDS = 0.25
# How long one node may take to show that it is there, before all are asked.
GREETING_SECONDS = 1.0
LOOK_AROUND_SECONDS = 30.0
# gRPC takes a timeout that it cannot represent for one that is over.
LONGEST_TIMEOUT_SECONDS = 86_400.0


class Discovery:
    def __init__(
        self, seeds: Iterable[str], credentials: grpc.ChannelCredentials | None, timeout: float
    ):
        timeout = min(timeout, LONGEST_TIMEOUT_SECONDS)
        self._seeds, self._credentials, self._timeout = set(seeds), credentials, timeout
        self._patience = max(GREETING_SECONDS, timeout)  # Enough for the first map.
        self.latest: set[str] = set()  # The nodes' addresses, at the last look around.
        self._answered = ""  # The address that last gave a map or a page.

    async def first_map(self) -> Map:
        """The map of the seeds' cluster. It is an error if they are of several."""
        return await self._find(self._seeds, None, self._timeout, SECOND_OPINIONS_SECONDS)

    async def next_map(self, known: Map) -> Map:
        """The first page of the same cluster's map and those that are doubted, from a random node, or else from any."""
        addresses = self._addresses(known)
        try:
            return await self._find([random.choice([*addresses])], known, GREETING_SECONDS)
        except errors.NotRun:
            return await self._find(addresses, known, self._patience)

    async def keep_looking(self, known: Callable[[], Map]) -> None:
        """Otherwise every node but the one in use could be replaced unseen. It fetches no page."""
        while True:
            await asyncio.sleep(LOOK_AROUND_SECONDS)
            addresses, cluster = self._addresses(known()), known().cluster
            for address in random.sample([*addresses], len(addresses)):
                timeout = self._patience + lookup_seconds(address)
                with suppress(grpc.RpcError, OSError):
                    async with asyncio.timeout(2 * timeout):
                        page = await self._first_span(address, cluster, timeout)
                    self.latest = {node.client_address for node in page.nodes}
                    break

    async def ask_any(
        self, known: Callable[[], Map], connected: list[Node], question: Question[M], timeout: float
    ) -> M:
        """The answer of the first node that gives one. `known` may raise, to end the search."""
        addresses = [*self._addresses(known())]
        random.shuffle(addresses)
        addresses.sort(key=lambda it: (it != self._answered, it not in self._seeds))
        # Those that are `connected` need no lookup, which may take longer than the call has.
        ways: list[str | Node] = [addresses[0], *connected, *addresses[1:]]
        self._answered, answer = await question.ask(ways, self._credentials, known, timeout)
        return answer

    def nodes(self, known: Map, left: str) -> list[Node]:
        """In a random order, with the address that was `left` last. None is connected yet.

        But seeds that the map lacks come second, since a forwarded port may be the only way in.
        """
        addresses, ports = [*self._addresses(known)], self._seeds - {*known.addresses.values()}
        addresses.sort(key=lambda it: (it == left, random.random()))
        addresses[1:] = sorted(addresses[1:], key=lambda it: it not in ports)
        return [Node(it, self._credentials, known.cluster) for it in addresses]

    def _addresses(self, known: Map) -> set[str]:
        return self._seeds | self.latest | set(known.addresses.values())

    async def _find(
        self, addresses: Iterable[str], known: Map | None, timeout: float, patience: float = 0
    ) -> Map:
        cluster = known.cluster if known else ""
        asked = {asyncio.create_task(self._greet(it, cluster, timeout)): it for it in addresses}
        waiting, clusters, problems, met_stranger = set(asked), {}, [], False
        clock = asyncio.get_running_loop().time
        end = clock() + timeout + GREETING_SECONDS
        try:
            while waiting and (left := end - clock()) > 0:
                first = asyncio.FIRST_COMPLETED
                done, waiting = await asyncio.wait(waiting, timeout=left, return_when=first)
                if patience and waiting and any(not task.exception() for task in done):
                    more, waiting = await asyncio.wait(waiting, timeout=patience)
                    done |= more
                for task in done:
                    if error := task.exception():
                        problems.append(f"{asked[task]}: {explain(error)}")
                        if has_trailer(error, CLUSTER_HEADER):
                            met_stranger, end = True, min(end, clock() + GREETING_SECONDS)
                    else:
                        clusters[task.result()] = asked[task]
                if len(clusters) > 1:
                    which = " and ".join(clusters.values())
                    raise errors.OtherCluster(f"{which} belong to different clusters")
                for task in (task for task in done if not task.exception()):
                    try:
                        return await self._fetch(asked[task], task.result(), known)
                    except grpc.RpcError as error:
                        problems.append(f"{asked[task]}: {explain(error)}")
        finally:
            for task in asked:
                task.cancel()
            await asyncio.gather(*asked, return_exceptions=True)
        if met_stranger and not clusters:
            raise errors.OtherCluster("only another cluster answers at this client's addresses")
        raise errors.NotRun("no node answered: " + "; ".join(problems))

    async def _greet(self, address: str, cluster: str, timeout: float) -> str:
        return (await self._first_span(address, cluster, timeout)).cluster

    async def _first_span(self, address: str, cluster: str, timeout: float) -> wire.ClusterMap:
        async with aclosing(Node(address, self._credentials, cluster)) as node:
            page = await node.get_map(0, 1, timeout)
        if cluster and page.cluster != cluster:
            raise ConnectionError("it belongs to another cluster")
        return page

    async def _fetch(self, address: str, cluster: str, known: Map | None) -> Map:
        async with aclosing(Node(address, self._credentials, cluster)) as node:
            routes = Map([await node.get_map(0, PAGE_GROUPS, self._timeout)])
            for _ in range(PAGES_AT_ONCE):
                if known is None or (start := known.next_to_fetch(routes)) is None:
                    break
                routes.add(await node.get_map(start, PAGE_GROUPS, self._timeout))
        self._answered = address
        return routes
