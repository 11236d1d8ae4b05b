"""The client for programs without asyncio."""

import asyncio
import concurrent.futures
import functools
import os
import sys
import weakref
from collections.abc import Callable, Coroutine, Iterator, Sequence
from typing import Any, Concatenate, ParamSpec, Self, TypeVar, cast

import grpc

from . import errors, loops
from .aio import AsyncClient
from .feed import Batch
from .history import Change, Pages, Time
from .ops import Data
from .scans import Scan

P = ParamSpec("P")
T = TypeVar("T")


def _blocking(
    method: Callable[Concatenate[AsyncClient, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["Client", P], T]:
    """The same call, with its signature and its docstring, but it waits for the result."""

    @functools.wraps(method)
    def wait(self: "Client", /, *given: P.args, **named: P.kwargs) -> T:
        return self._wait(method(self._inner, *given, **named))

    return wait


class Client:
    """`AsyncClient` on a background thread. Threads that share a client have their requests batched.

    A forked process has no such thread, so there every call raises `Closed`.
    A signal handler may make calls and close the client.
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
        self._inner = AsyncClient(addresses, credentials, timeout)
        self._process, self._is_closed = os.getpid(), False
        self._open_calls: set[asyncio.Task[Any]] = set()  # Only the loop's thread uses it.
        self._loop = loops.background()
        self._release = weakref.finalize(self, _close_soon, self._inner, self._loop, self._process)
        self._release.atexit = False
        try:
            self._wait(self._inner.connect())
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Calls that are still open end as `Closed`, or as `OutcomeUnknown` if they may have run."""
        if os.getpid() != self._process or self._is_closed:
            return
        self._is_closed = True
        self._release.detach()
        closing = loops.start(self._loop, self._close())
        # A finalizer may call this on the background thread, or once that has ended.
        if not loops.is_current(self._loop) and not sys.is_finalizing():
            closing.get()

    async def _close(self) -> None:
        await self._inner.close()
        await asyncio.gather(*self._open_calls, return_exceptions=True)

    execute = _blocking(AsyncClient.execute)
    transact = _blocking(AsyncClient.transact)
    transfer = _blocking(AsyncClient.transfer)
    payment = _blocking(AsyncClient.payment)
    open_account = _blocking(AsyncClient.open_account)
    set_rules = _blocking(AsyncClient.set_rules)
    account = _blocking(AsyncClient.account)
    hold = _blocking(AsyncClient.hold)
    capture = _blocking(AsyncClient.capture)
    void = _blocking(AsyncClient.void)
    get = _blocking(AsyncClient.get)
    get_at = _blocking(AsyncClient.get_at)
    put = _blocking(AsyncClient.put)
    add = _blocking(AsyncClient.add)
    list_accounts = _blocking(AsyncClient.list_accounts)
    sum = _blocking(AsyncClient.sum)
    now = _blocking(AsyncClient.now)

    def statement(
        self,
        account: Data,
        *,
        after: Time | None = None,
        through: Time | None = None,
        reverse: bool = False,
    ) -> Iterator[Change]:
        """The account's changes with times in `(after, through]`, fetched a page at a time."""
        pages = Pages(account, after, through, reverse)
        while pages.has_more:
            yield from self._wait(pages.next(self._inner._sender()))

    def scan(
        self, account: Data, start: Data = b"", end: Data = b"", *, reverse: bool = False
    ) -> Iterator[tuple[bytes, bytes]]:
        """Each key in `[start, end)` with its value: see `AsyncClient.scan`."""
        pages = Scan(account, start, end, reverse)
        while pages.has_more:
            yield from self._wait(pages.next(self._inner._sender()))

    def accounts(self) -> Iterator[bytes]:
        """The name of each account that holds a key from the first page to the last, once."""
        token: bytes | None = b""
        while token is not None:
            names, token = self.list_accounts(token)
            yield from names

    def follow(
        self, start: Time | bytes, *, through: Time | None = None, share: tuple[int, int] = (1, 1)
    ) -> Iterator[Batch]:
        """Every change after a time or a cursor, at least once: see `AsyncClient.follow`."""
        feed = self._inner._feed(start, through, share)
        try:
            while feed.has_more:
                yield self._wait(feed.next())
        finally:
            # It never waits, since the garbage collector may end it on any thread.
            if os.getpid() == self._process and not sys.is_finalizing():
                asyncio.run_coroutine_threadsafe(feed.aclose(), self._loop)

    def _wait(self, work: Coroutine[Any, Any, T]) -> T:
        if os.getpid() != self._process:
            work.close()
            raise errors.Closed("the client was made before this process was forked")
        if loops.is_current(self._loop):
            work.close()
            raise RuntimeError("the client's own thread cannot wait for a call, as from a finalizer")
        self._refuse_if_closed(work)
        return loops.start(self._loop, self._run(work)).get().result()

    async def _run(self, work: Coroutine[Any, Any, T]) -> T:
        self._refuse_if_closed(work)  # It may have been closed since the call was made.
        call = cast(asyncio.Task[T], asyncio.current_task())
        self._open_calls.add(call)
        call.add_done_callback(self._open_calls.remove)
        del call  # Or an error's traceback would make a cycle.
        return await work

    def _refuse_if_closed(self, work: Coroutine[Any, Any, Any]) -> None:
        if self._is_closed:
            work.close()
            raise errors.Closed("the client is closed")


def _close_soon(
    inner: AsyncClient, loop: asyncio.AbstractEventLoop, process: int
) -> concurrent.futures.Future[None] | None:
    """It never waits, since the garbage collector may call it on any thread."""
    return asyncio.run_coroutine_threadsafe(inner.close(), loop) if os.getpid() == process else None
