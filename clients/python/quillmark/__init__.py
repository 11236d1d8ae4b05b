"""A client for Quillmark that routes to leaders, batches, and runs each write at most once."""

import os

# gRPC's handlers for a fork would gain the use of gRPC in a forked child. They are off because they
# do not work with asyncio: 174 of 480 children crashed with them, and none without. Turn them on,
# by setting this variable, only for other gRPC code in a process that never forks with a client
# open: journal/bugs/56-python-hangs.md. gRPC reads this as it loads.
os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")

from . import ops
from .aio import AsyncClient
from .blocking import Client
from .errors import (
    Aborted,
    Busy,
    Closed,
    CursorVoid,
    Denied,
    Error,
    InsufficientFunds,
    Invalid,
    KeyReused,
    NotRun,
    NotYet,
    OtherCluster,
    OutcomeUnknown,
    TooOld,
)
from .feed import Batch
from .history import Change, ChangedLeg, KeyChange, ledger_time
from .ops import Committed, Leg, Op, Result, Transacted
from .rules import Account
from .sums import Sums
from .tls import credentials
from .transfers import Paid

__all__ = [
    "Aborted",
    "Account",
    "AsyncClient",
    "Batch",
    "Busy",
    "Change",
    "ChangedLeg",
    "Client",
    "Closed",
    "Committed",
    "CursorVoid",
    "Denied",
    "Error",
    "InsufficientFunds",
    "Invalid",
    "KeyChange",
    "KeyReused",
    "Leg",
    "NotRun",
    "NotYet",
    "Op",
    "OtherCluster",
    "OutcomeUnknown",
    "Paid",
    "Result",
    "Sums",
    "TooOld",
    "Transacted",
    "credentials",
    "ledger_time",
    "ops",
]
