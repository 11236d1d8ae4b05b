"""Calls to one address, which name the cluster that they are meant for."""

import grpc

from . import quillmark_pb2 as wire
from .tls import SERVER_NAME

CLUSTER_HEADER = "quillmark-cluster"
REFUSAL_TRAILER = "quillmark-refusal"


class Node:
    """A node of another cluster than `cluster` refuses every call. An empty name suits any."""

    def __init__(self, address: str, credentials: grpc.ChannelCredentials | None, cluster: str):
        self.address = address
        self._metadata = ((CLUSTER_HEADER, cluster),) if cluster else ()
        # Otherwise a new channel would inherit an old one's back-off.
        options: list[tuple[str, int | str]] = [("grpc.use_local_subchannel_pool", 1)]
        if credentials is None:
            self._channel = grpc.aio.insecure_channel(address, options)
        else:
            options.append(("grpc.ssl_target_name_override", SERVER_NAME))
            self._channel = grpc.aio.secure_channel(address, credentials, options)

    async def aclose(self) -> None:
        await self._channel.close()

    async def get_map(self, start: int, max_spans: int, timeout: float) -> wire.ClusterMap:
        call = self._channel.unary_unary(
            "/quillmark.v1.Cluster/GetMap",
            wire.GetMapRequest.SerializeToString,
            wire.ClusterMap.FromString,
        )
        request = wire.GetMapRequest(start=start, max_spans=max_spans)
        return await call(request, timeout=timeout, metadata=self._metadata)

    async def probe(self, timeout: float) -> None:
        """Returns only if the node answers as one of the cluster, and has a map."""
        call = self._channel.unary_unary(
            "/quillmark.v1.Cluster/GetStatus",
            wire.GetStatusRequest.SerializeToString,
            wire.NodeStatus.FromString,
        )
        status = await call(wire.GetStatusRequest(), timeout=timeout, metadata=self._metadata)
        if not status.map_version:
            raise EOFError

    def pipeline(self) -> grpc.aio.StreamStreamCall:
        call = self._channel.stream_stream(
            "/quillmark.v1.Ledger/Pipeline",
            wire.RequestBatch.SerializeToString,
            wire.ReplyBatch.FromString,
        )
        return call(metadata=self._metadata)


def has_trailer(error: BaseException, name: str) -> bool:
    trailers = error.trailing_metadata() if isinstance(error, grpc.aio.AioRpcError) else None
    return any(key == name for key, _ in trailers or ())
