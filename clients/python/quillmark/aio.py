"""The client for asyncio."""

import asyncio
import functools
import os
import random
import time
from collections.abc import AsyncIterator, Collection, Sequence
from contextlib import aclosing
from typing import Self, cast

import grpc

from . import arguments, errors, loops, ops
from . import quillmark_pb2 as wire
from .any_node import Question
from .attempt import Attempt, Call, Ration
from .calls import Calls
from .discovery import Discovery
from .feed import Batch, Feed
from .fresh_ids import Offers, request_for_id
from .history import EARLIEST, Time, ledger_time
from .links import Links
from .node import M, Node, has_inherited_grpc
from .ops import Data, Send
from .places import Places, RetryBudget
from .routing import Map
from .sums import Sums

REFRESH_SECONDS, LONGEST_REFRESH_SECONDS = 2.0, 10.0
# How long the finding that only another cluster answers is trusted. It outlasts the next search.
VERDICT_SECONDS = 5.0
MAX_TIMEOUT_SECONDS = 55.0
# A node that has not told the time by then may be stopped, so the next is asked too.
NOW_HEAD_START_SECONDS = 0.5
# How long the ledger's time is asked for, to see whether a statement is worth waiting for.
PRESENT_PATIENCE_SECONDS = 1.0
# The least pause after BUSY once the retry budget is spent.
SLOW_RETRY_SECONDS = 0.1
MAX_REQUEST_BYTES = 256 << 10


class AsyncClient(Calls):
    """Use it as `async with AsyncClient(["host:7101"]) as client`, from any number of tasks
    on one event loop.

    In a process that is forked after `connect`, every call raises `Closed`.
    """

    def __init__(
        self,
        addresses: Sequence[str],
        # Gains the way into a cluster that uses TLS. Off because it needs a certificate. Pass it
        # when the nodes have `--tls`. Its cost in a client was not measured;
        # journal/27-peer-links.md has it between nodes.
        credentials: grpc.ChannelCredentials | None = None,
        timeout: float = 5.0,
    ):
        loops.refuse_gevent("threading")  # gRPC waits for the network on a thread.
        addresses = arguments.addresses(addresses)
        if credentials is not None:
            arguments.instance("credentials", credentials, grpc.ChannelCredentials)
        timeout = arguments.seconds("timeout", timeout)
        self._timeout = timeout
        self._discovery = Discovery(addresses, credentials, timeout)
        self._is_closed, self._supplanted_until = False, 0.0
        self._process: int | None = None  # The one that connected.
        self._map: Map | None = None
        self._loop: asyncio.AbstractEventLoop | None = None  # That of its links and tasks.
        self._links = Links(addresses, credentials)
        self._ration = Ration()
        self._offers = Offers()
        self._places, self._retries = Places(), RetryBudget()
        self._refresh: asyncio.Task[None] | None = None
        self._lookout: asyncio.Task[None] | None = None

    async def __aenter__(self) -> Self:
        await self.connect()
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def connect(self) -> None:
        """Fetches the map. The client belongs for good to the cluster that it first reaches."""
        self._enter()
        if has_inherited_grpc():
            raise errors.Closed("no client works in a process that was forked from one with a client")
        self._process, self._is_closed = os.getpid(), False
        known = self._map
        found = await (self._discovery.next_map(known) if known else self._discovery.first_map())
        self._adopt(found)
        self._keep_looking()

    async def close(self) -> None:
        """Calls that are still open end as `Closed`, or as `OutcomeUnknown` if they may have run."""
        if self._is_forked():
            return
        self._enter()
        self._is_closed = True
        tasks = [link.task for link in self._links.values()]
        self._links.close()
        for task in filter(None, (self._refresh, self._lookout)):
            task.cancel()
            tasks.append(task)
        self._refresh = self._lookout = None
        await asyncio.gather(*tasks, return_exceptions=True)

    def _sender(self, timeout: float | None = None) -> Send:
        seconds = self._timeout if timeout is None else arguments.seconds("timeout", timeout)
        return lambda request: self._send(request, min(seconds, MAX_TIMEOUT_SECONDS))

    async def _send(self, request: wire.Request, timeout: float) -> wire.Reply:
        self._enter()
        if request.ops and request.ops[0].HasField("statement"):
            await self._refuse_if_early(request.ops[0].statement, timeout)
        request.deadline_unix_micros = int((time.time() + timeout) * 1e6)
        is_write = any(map(ops.writes, request.ops))
        request.request_id = os.urandom(16) if is_write else b""
        if request.ByteSize() > MAX_REQUEST_BYTES:
            raise errors.Invalid("a request may take 256 KiB at most")

        call = Call(timeout)
        run = functools.partial(self._run, request, call, is_write, timeout)
        return await self._places.run(request, call.last_chance, run)

    async def _refuse_if_early(self, wanted: wire.Statement, timeout: float) -> None:
        """This machine's clock may be behind the ledger's time, so only that can confirm it."""
        due = max(wanted.after, wanted.through) - int(timeout * 1e9)
        if due <= time.time_ns():
            return
        try:
            async with asyncio.timeout(min(PRESENT_PATIENCE_SECONDS, timeout / 4)):
                present = await self.now()
        except (TimeoutError, errors.NotRun):
            return
        if due > present:
            raise errors.NotYet("that time is still in the future")

    async def _run(
        self, request: wire.Request, call: Call, is_write: bool, timeout: float
    ) -> wire.Reply:
        if is_write and self._offers.are_expected():
            await self._ask_for_id(request, call.end - time.monotonic())
        try:
            return await self._see_through(request, call, is_write, timeout)
        finally:
            self._ration.give_back(call)

    async def _ask_for_id(self, write: wire.Request, timeout: float) -> None:
        call = Call(timeout, asks_for_id=True)
        try:
            reply = await self._see_through(request_for_id(write), call, False, timeout)
        except errors.Aborted:
            self._offers.note_none()
        else:
            write.request_id = reply.refusal.fresh_id or write.request_id

    def _enter(self) -> None:
        """Links and tasks work only on their own loop. Once that is closed, new ones are made."""
        self._refuse_if_forked()
        loop = asyncio.get_running_loop()
        if self._loop is loop:
            return
        if self._loop and not self._loop.is_closed() and self._map and not self._is_closed:
            raise RuntimeError("this client is in use on another event loop: make one for each")
        self._loop, self._refresh, self._lookout = loop, None, None
        self._links.clear()
        self._places = Places()
        self._keep_looking()

    def _keep_looking(self) -> None:
        if self._map and not self._is_closed and (self._lookout is None or self._lookout.done()):
            looking = self._discovery.keep_looking(lambda: cast(Map, self._map))
            self._lookout = asyncio.create_task(looking)

    def _is_forked(self) -> bool:
        return self._process not in (None, os.getpid())

    def _refuse_if_forked(self) -> None:
        if self._is_forked():
            raise errors.Closed("the client was connected before this process was forked")

    async def _see_through(
        self, request: wire.Request, call: Call, is_write: bool, timeout: float
    ) -> wire.Reply:
        may_have_run, was_busy, tries = False, False, 0
        while not (call.answer or self._is_closed) and (left := call.end - time.monotonic()) > 0:
            if self._is_forked():
                break
            try:
                reply, was_sent = await self._attempt(request, call)
            except errors.OtherCluster as error:
                if may_have_run:
                    raise errors.OutcomeUnknown(f"the write may have run, and {error}") from None
                raise
            if reply:
                self._ration.give_back(call)
            refusal = reply.refusal if reply else wire.Refusal()
            if call.answer:
                break
            self._offers.note(refusal)
            if reply and refusal.fresh_id and call.asks_for_id:
                return reply
            is_unknown = refusal.reason == refusal.OUTCOME_UNKNOWN or not reply and was_sent
            may_have_run |= is_write and (is_unknown or refusal.indirect)
            is_lost = not reply or refusal.reason == refusal.NOT_LEADER
            has_no_room = is_lost and any(map(self._links.is_busy, self._candidates(request)))
            was_busy = refusal.reason == refusal.BUSY or has_no_room
            # A refusal speaks only for this copy of the request.
            if refusal.reason == refusal.INVALID and not may_have_run:
                raise errors.Invalid(refusal.message)
            if refusal.reason == refusal.DENIED and not may_have_run:
                raise errors.Denied(refusal.message)
            if refusal.reason == refusal.TOO_OLD:
                raise errors.TooOld(refusal.message)
            is_early = time.monotonic() < call.last_chance
            if refusal.fresh_id and not may_have_run:
                request.request_id = refusal.fresh_id
            elif refusal.reason == refusal.EXPIRED and is_early and not may_have_run:
                raise errors.NotRun(
                    "the cluster says that the deadline has passed, though"
                    f" {call.end - time.monotonic():.1f} s are left by this machine's clock:"
                    " check that it is not behind the nodes' clocks"
                )
            if call.was_held and not may_have_run and time.monotonic() > call.last_chance:
                break
            backoff = random.uniform(0, min(0.001 * 2**tries, 0.1)) if tries else 0
            if refusal.reason == refusal.BUSY and not may_have_run and not self._retries.pay():
                backoff = SLOW_RETRY_SECONDS * random.uniform(1, 2)
            if has_no_room and tries > 1:
                backoff = max(backoff, self._links.busy_seconds(self._candidates(request)))
            await asyncio.sleep(min(max(backoff, refusal.retry_after_micros / 1e6), left))
            if reply and not may_have_run and time.monotonic() > call.last_resend:
                break
            tries = min(tries + 1, 10)
        if call.answer:
            self._retries.earn()
            if call.answer.HasField("aborted"):
                raise _aborted(call.answer)
            return call.answer
        if is_write and self._is_forked():
            raise errors.OutcomeUnknown("the write was open at a fork, and the parent may run it")
        self._refuse_if_forked()
        if may_have_run:
            why = "the client was closed" if self._is_closed else f"no answer in {timeout} s"
            raise errors.OutcomeUnknown(f"{why}: the write may have run")
        if self._is_closed:
            raise errors.Closed("the client is closed")
        if was_busy or call.was_held:
            why = f": {refusal.message}" if was_busy and refusal.message else ""
            raise errors.Busy(f"the group or its node was too busy to answer in {timeout} s{why}")
        silent = ", ".join(self._links.unanswering(self._candidates(request)))
        why = f": nothing answers at {silent}" if silent else ""
        raise errors.NotRun(f"the group's leader was not reached in {timeout} s{why}")

    async def accounts(self) -> AsyncIterator[bytes]:
        """The name of each account that holds a key from the first page to the last, once."""
        token: bytes | None = b""
        while token is not None:
            names, token = await self.list_accounts(token)
            for name in names:
                yield name

    async def list_accounts(self, token: bytes = b"") -> tuple[list[bytes], bytes | None]:
        """One page of `accounts`, which may be empty, and the next one's token if there is one."""
        self._enter()
        arguments.instance("token", token, bytes)
        request = wire.ListAccountsRequest(page_token=token)
        page = await self._ask_any(Question("Accounts/List", request, wire.ListAccountsReply))
        return [*page.accounts], page.next_page_token or None

    async def sum(
        self, prefix: Data = b"", *, key: Data = b"balance", at: Time | None = None
    ) -> Sums:
        """Has the nodes add up a key at one cut, over the accounts whose names have a prefix.

        To sum further prefixes at the same cut, give the first one's time as `at`.
        """
        request = wire.SumRequest(
            key=arguments.data("key", key),
            prefix=arguments.data("prefix", prefix),
            time=0 if at is None else max(ledger_time(at), EARLIEST),
        )
        while True:
            self._enter()
            page = await self._ask_any(Question("Accounts/Sum", request, wire.SumReply))
            if not page.next_page_token:
                return Sums.of(page)
            request.page_token = page.next_page_token

    async def now(self) -> int:
        """A ledger time for a cut, which holds every write that has been answered."""
        self._enter()
        question = Question("Changes/Now", wire.NowRequest(), wire.NowReply, NOW_HEAD_START_SECONDS)
        return (await self._ask_any(question)).time

    async def _ask_any(self, question: Question[M]) -> M:
        timeout = min(self._timeout, MAX_TIMEOUT_SECONDS)
        connected = self._links.connected()
        try:
            return await self._discovery.ask_any(self._routes, connected, question, timeout)
        except errors.NotRun:
            # Lookups may take longer than a call has, and the next would begin them anew.
            self._links.connect_by_name()
            raise

    async def follow(
        self, start: Time | bytes, *, through: Time | None = None, share: tuple[int, int] = (1, 1)
    ) -> AsyncIterator[Batch]:
        """Every change after a time or a cursor, at least once. It reconnects by itself.

        With `share=(i, n)` it has only the ith of n equal shares of the accounts. Share 0 is share n.
        """
        async with aclosing(self._feed(start, through, share)) as feed:
            while feed.has_more:
                yield await feed.next()

    def _feed(self, start: Time | bytes, through: Time | None, share: tuple[int, int]) -> Feed:
        def nodes(left: str) -> list[Node]:
            self._enter()
            return self._discovery.nodes(self._routes(), left)

        return Feed(nodes, self._timeout, start, through, share)

    def _routes(self) -> Map:
        if self._is_closed:
            raise errors.Closed("the client is closed")
        if self._map is None:
            raise errors.NotRun("call connect() first")
        return self._map

    async def _attempt(self, request: wire.Request, call: Call) -> tuple[wire.Reply | None, bool]:
        """Sends one copy. Returns its reply, if one came, and whether a node may have read it."""
        routes = self._routes()
        group = routes.group_of(request.account)
        candidates = routes.candidates(group)
        node = self._links.first_usable(candidates)
        if node is None:
            if not any(map(self._links.is_busy, candidates)):
                routes.doubt(group)
                self._suspect_stale()
            if time.monotonic() < self._supplanted_until:
                raise errors.OtherCluster("only another cluster answers at this client's addresses")
            if not all(map(self._links.is_out_of_reach, candidates)):
                return None, False
            return await self._relay(group, request, routes.addresses, call)
        attempt, link = Attempt(group, request, call), self._links[node]
        link.send(attempt)
        reply = await attempt.wait(call.patience, link.due, self._ration)
        if not reply and attempt.is_held and link.is_trusted:
            return None, False
        if reply and reply.HasField("refusal") and call.needs_second_opinion(reply.refusal):
            reply.refusal.reason = wire.Refusal.NOT_LEADER
        if not reply or reply.refusal.reason == wire.Refusal.NOT_LEADER:
            leader = reply.refusal.leader if reply else 0
            if reply:
                cast(Map, self._map).note_willingness(node, reply.refusal)
            cast(Map, self._map).redirect(group, candidates[0], node, leader)
            if not self._links.is_busy(leader):
                self._suspect_stale()
            if leader and self._links.is_out_of_reach(leader):
                return await self._relay(group, request, candidates, call)
        return reply, attempt.was_sent

    def _candidates(self, request: wire.Request) -> tuple[int, ...]:
        return self._map.candidates(self._map.group_of(request.account)) if self._map else ()

    async def _relay(
        self, group: int, request: wire.Request, nodes: Collection[int], call: Call
    ) -> tuple[wire.Reply | None, bool]:
        """Sends one copy by way of any of the nodes, since not all may reach the leader either."""
        node = self._links.any_relay(nodes)
        if node is None or call.answer or call.end <= time.monotonic():
            return None, False
        attempt, link = Attempt(group, request, call), self._links[node]
        link.relay(attempt)
        seconds = link.patience.stretch(call.patience)
        return await attempt.wait(seconds, ration=self._ration), attempt.was_sent

    def _adopt(self, routes: Map) -> None:
        if self._map:
            routes.keep_hints(self._map)
        self._map, self._supplanted_until = routes, 0.0
        if not self._is_closed:
            self._links.follow(routes)

    def _suspect_stale(self) -> None:
        if not self._is_closed and (self._refresh is None or self._refresh.done()):
            self._refresh = asyncio.create_task(self._refresh_map())

    async def _refresh_map(self) -> None:
        began = time.monotonic()
        try:
            self._adopt(await self._discovery.next_map(cast(Map, self._map)))
        except errors.OtherCluster:
            self._supplanted_until = time.monotonic() + VERDICT_SECONDS
        except errors.NotRun:
            pass  # Requests report it.
        # If the nodes or this process are swamped, asking again at once would keep them so.
        rest = min(4 * (time.monotonic() - began), LONGEST_REFRESH_SECONDS)
        await asyncio.sleep(REFRESH_SECONDS if self._supplanted_until else max(REFRESH_SECONDS, rest))


def _aborted(reply: wire.Reply) -> errors.Aborted:
    aborted = reply.aborted
    reason = cast(errors.AbortReason, wire.Aborted.Reason.Name(aborted.reason))
    current = aborted.current if aborted.HasField("current") else None
    return errors.Aborted(reason, aborted.op, current, reply.version, aborted.leg)
