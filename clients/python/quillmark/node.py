"""Calls to one address, which name the cluster that they are meant for."""

import asyncio
import itertools
import os
import time
from typing import TypeVar
from weakref import WeakKeyDictionary

import grpc
from google.protobuf.message import Message

from . import quillmark_pb2 as wire
from . import wakeups
from .names import lookup_seconds
from .tls import HANDSHAKE_SECONDS, SERVER_NAME, Unrevoked

CLUSTER_HEADER = "quillmark-cluster"
REFUSAL_TRAILER = "quillmark-refusal"
RELAY_HEADER = "quillmark-relay"
INDIRECT_TRAILER = "quillmark-indirect"
# A node that finds this among a connection's HTTP/2 settings knows that no proxy is between.
DIRECT_MARK = 71_011
# Round n fetches n certificates, so these come to about 200.
MAX_ROUNDS = 20

M = TypeVar("M", bound=Message)

# The process that made each channel. gRPC keeps its thread until the last has been freed.
_makers: WeakKeyDictionary[grpc.aio.Channel, int] = WeakKeyDictionary()


def has_inherited_grpc() -> bool:
    """If so, a new channel would get no answers, and keep the parent from getting its own."""
    channels = filter(None, (reference() for reference in _makers.keyrefs()))
    return any(_makers[it] != os.getpid() for it in itertools.islice(channels, 1))


class Node:
    """A node of another cluster than `cluster` refuses every call. An empty name suits any."""

    def __init__(self, address: str, credentials: grpc.ChannelCredentials | None, cluster: str):
        self.address = address
        self._metadata = ((CLUSTER_HEADER, cluster),) if cluster else ()
        self._credentials = credentials
        self._certificates: set[str] = set()  # Those found in order here, if there is a list.
        self._channel: grpc.aio.Channel | None = None
        self._has_stream = False  # If so, its channel must not be replaced.
        self._opening = asyncio.Lock()
        self._process = os.getpid()

    async def halt_if_forked(self) -> None:
        """A child shares the socket, so the parent would take the answers to what it sent for its own."""
        if os.getpid() != self._process:
            await asyncio.Event().wait()

    @property
    def is_connected(self) -> bool:
        return bool(self._channel and self._channel.get_state() == grpc.ChannelConnectivity.READY)

    async def aclose(self) -> None:
        if self._channel:
            await self._channel.close()

    async def _open(self) -> grpc.aio.Channel:
        await self.halt_if_forked()
        async with self._opening:
            if not self._channel:
                self._channel = await self._new_channel()
                _makers[self._channel] = self._process
                wakeups.take_all_in_each_turn()
            return self._channel

    async def _new_channel(self) -> grpc.aio.Channel:
        options: list[tuple[str, int | str]] = [
            # Otherwise a new channel would inherit an old one's back-off.
            ("grpc.use_local_subchannel_pool", 1),
            # `http_proxy` and its like are meant for the web.
            ("grpc.enable_http_proxy", 0),
            # The refusal of a copy that gRPC resends unseen would pass for that of the first.
            ("grpc.enable_retries", 0),
            ("grpc.absolute_max_metadata_size", DIRECT_MARK),
        ]
        if (credentials := self._credentials) is None:
            return grpc.aio.insecure_channel(self.address, options)
        if isinstance(credentials, Unrevoked):
            if not self._certificates:
                self._certificates.add(await credentials.certificate_at(self.address))
            credentials = credentials.pinned_to(self._certificates)
        options.append(("grpc.ssl_target_name_override", SERVER_NAME))
        return grpc.aio.secure_channel(self.address, credentials, options)

    async def get_map(self, start: int, max_spans: int, timeout: float) -> wire.ClusterMap:
        """A seed may be a load balancer, which can give the channel a node whose certificate has not
        been judged. Each round fetches more than the last, so as not to keep step with its turns."""
        end = time.monotonic() + timeout
        for count in range(1, MAX_ROUNDS):
            try:
                return await self._get_map(start, max_spans, timeout)
            except grpc.aio.AioRpcError as error:
                may_go_on = "CERTIFICATE_VERIFY_FAILED" in str(error) and time.monotonic() < end
                if not (may_go_on and isinstance(credentials := self._credentials, Unrevoked)):
                    raise
            await self.aclose()
            self._channel = None
            fetches = (credentials.certificate_at(self.address) for _ in range(count))
            found = await asyncio.gather(*fetches, return_exceptions=True)
            self._certificates.update(it for it in found if isinstance(it, str))
        return await self._get_map(start, max_spans, timeout)

    async def _get_map(self, start: int, max_spans: int, timeout: float) -> wire.ClusterMap:
        call = (await self._open()).unary_unary(
            "/quillmark.v1.Cluster/GetMap",
            wire.GetMapRequest.SerializeToString,
            wire.ClusterMap.FromString,
        )
        request = wire.GetMapRequest(start=start, max_spans=max_spans)
        return await call(request, timeout=timeout, metadata=self._metadata)

    async def _open_judged(self, timeout: float) -> grpc.aio.Channel:
        if isinstance(self._credentials, Unrevoked) and not self._has_stream:
            await self.get_map(0, 1, timeout)  # Judges the certificates behind a load balancer.
        return await self._open()

    async def follow(self, request: wire.FollowRequest, timeout: float) -> grpc.aio.UnaryStreamCall:
        call = (await self._open_judged(timeout)).unary_stream(
            "/quillmark.v1.Changes/Follow",
            wire.FollowRequest.SerializeToString,
            wire.ChangeBatch.FromString,
        )
        return call(request, metadata=self._metadata)

    async def ask(self, method: str, request: Message, reply: type[M], timeout: float) -> M:
        call = (await self._open_judged(timeout)).unary_unary(
            f"/quillmark.v1.{method}", type(request).SerializeToString, reply.FromString
        )
        return await call(request, timeout=timeout, metadata=self._metadata)

    async def probe(self, timeout: float) -> None:
        """Returns only if the node answers as one of the cluster and has a map, or says that it is busy."""
        call = (await self._open()).unary_unary(
            "/quillmark.v1.Cluster/GetStatus",
            wire.GetStatusRequest.SerializeToString,
            wire.NodeStatus.FromString,
        )
        try:
            status = await call(wire.GetStatusRequest(), timeout=timeout, metadata=self._metadata)
        except grpc.aio.AioRpcError as error:
            # Ending the stream would leave the writes that a busy node has started in doubt.
            if (REFUSAL_TRAILER, "BUSY") in tuple(error.trailing_metadata() or ()):
                return
            raise
        if not status.map_version:
            raise EOFError

    async def relay(self, request: wire.Request) -> wire.Reply:
        """Has the node forward one copy to the leader. A failure is a refusal too."""
        call = (await self._open()).unary_unary(
            "/quillmark.v1.Ledger/Execute", wire.Request.SerializeToString, wire.Reply.FromString
        )
        try:
            return await call(request, metadata=(*self._metadata, (RELAY_HEADER, "1")))
        except grpc.aio.AioRpcError as error:
            trailers = dict(tuple(error.trailing_metadata() or ()))
            reason = trailers.get(REFUSAL_TRAILER, "OUTCOME_UNKNOWN")
            refusal = wire.Refusal(reason=reason, message=error.details())
            refusal.indirect = INDIRECT_TRAILER in trailers
            return wire.Reply(refusal=refusal)

    async def pipeline(self) -> grpc.aio.StreamStreamCall:
        try:
            await self._open_judged(HANDSHAKE_SECONDS + lookup_seconds(self.address))
        except BaseException as error:
            # A node that refuses has been judged, and what counts is its answer to the stream.
            if not has_trailer(error, REFUSAL_TRAILER):
                await self.aclose()
                raise
        self._has_stream = True
        call = (await self._open()).stream_stream(
            "/quillmark.v1.Ledger/Pipeline",
            wire.RequestBatch.SerializeToString,
            wire.ReplyBatch.FromString,
        )
        return call(metadata=self._metadata)


def has_trailer(error: BaseException, name: str) -> bool:
    trailers = error.trailing_metadata() if isinstance(error, grpc.aio.AioRpcError) else None
    return any(key == name for key, _ in trailers or ())
