"""The messages of quillmark.proto, which is all that the check takes from the product."""

import importlib
import pickle
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import xxhash

Message = Any
SECOND = 10**9
RUST_CLIENT = -1  # Stands for the node of a copy that went through that client.
CHANNEL_OPTIONS = [
    ("grpc.enable_retries", 0),
    ("grpc.enable_http_proxy", 0),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.absolute_max_metadata_size", 71011),  # Marks the connection as direct.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 300),
]


def compile_proto() -> Any:
    protos = Path(__file__).resolve().parents[3] / "crates/api/proto/proto"
    with tempfile.TemporaryDirectory() as folder:
        line = [sys.executable, "-m", "grpc_tools.protoc", f"-I{protos}", f"--python_out={folder}"]
        subprocess.run([*line, "quillmark.proto"], check=True)
        sys.path.insert(0, folder)
        return importlib.import_module("quillmark_pb2")


pb = compile_proto()
now = time.monotonic_ns  # Every process of a run shares this clock, and no fault touches it.


def group_of(account: bytes, groups: int) -> int:
    return xxhash.xxh3_64_intdigest(account) * groups >> 64


class Log:
    """One process's part of the record. Each row is a tuple that begins with its kind."""

    def __init__(self, path: Path) -> None:
        self.file = path.with_suffix(".record").open("ab")
        self.rows: list[tuple[Any, ...]] = []

    def add(self, *row: Any) -> None:
        self.rows.append(row)
        if len(self.rows) >= 1000:
            self.flush()

    def flush(self) -> None:
        rows, self.rows = self.rows, []
        pickle.dump(rows, self.file)
        self.file.flush()


def read_rows(folder: Path) -> Iterator[tuple[Any, ...]]:
    for path in sorted(folder.glob("*.record")):
        with path.open("rb") as file:
            while file.peek(1):
                yield from pickle.load(file)
