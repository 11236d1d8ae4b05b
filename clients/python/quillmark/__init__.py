"""A client for Quillmark that routes to leaders, batches, and runs each write at most once."""

import os

# gRPC's handlers for a fork do not work with asyncio: they crash the child. It reads this as it loads.
os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")

from . import ops
from .aio import AsyncClient
from .blocking import Client
from .errors import (
    Aborted,
    Busy,
    Closed,
    Denied,
    Error,
    Invalid,
    NotRun,
    OtherCluster,
    OutcomeUnknown,
)
from .ops import Committed, Op, Result
from .tls import credentials

__all__ = [
    "Aborted",
    "AsyncClient",
    "Busy",
    "Client",
    "Closed",
    "Committed",
    "Denied",
    "Error",
    "Invalid",
    "NotRun",
    "Op",
    "OtherCluster",
    "OutcomeUnknown",
    "Result",
    "credentials",
    "ops",
]
