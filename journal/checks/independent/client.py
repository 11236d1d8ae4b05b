"""A client that records every copy of every request, and takes all the liberties that it may."""

import asyncio
import os
import random
import time
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import grpc
from api import CHANNEL_OPTIONS, RUST_CLIENT, Log, Message, group_of, now, pb

Refusal = pb.Refusal
FINAL = (Refusal.EXPIRED, Refusal.INVALID, Refusal.DENIED, Refusal.TOO_OLD)


@dataclass(slots=True)
class Call:
    request: bytes
    group: int
    is_write: bool
    until: int  # When it stops resending, by the run's clock.
    tries: int = 0
    then: Any = None  # Is called with the first answer.
    key: bytes = field(default_factory=lambda: os.urandom(8))


class Client:
    """Its rows are ("request", key, bytes) and ("copy", key, node, sent, got, reply or None)."""

    def __init__(self, addresses: dict[int, str], groups: int, path: Path, links: int = 2) -> None:
        self.addresses, self.groups, self.log = addresses, groups, Log(path)
        self.nodes, self.leaders = [*addresses], dict[int, int]()
        self.links = {it: [Link(self, it) for _ in range(links)] for it in addresses}
        self.loop = asyncio.get_running_loop()
        self.skew = 0.0  # Of this client's wall clock, in seconds.
        self.unary_share = 0.03
        self.pipe: Pipe | None = None
        self.pipe_share = 0.1

    def prepare(self, body: bytes, account: bytes, is_write: bool, seconds: float) -> Call:
        deadline = int((time.time() + self.skew + seconds) * 1e6)
        name = os.urandom(16) if is_write else b""
        body += pb.Request(deadline_unix_micros=deadline, request_id=name).SerializeToString()
        call = Call(body, group_of(account, self.groups), is_write, now() + int(seconds * 1e9))
        self.log.add("request", call.key, body)
        return call

    def send(self, call: Call, node: int = 0) -> None:
        call.tries += 1
        if self.pipe and random.random() < self.pipe_share:
            self.pipe.send(call)
        elif random.random() < self.unary_share:
            link = self.links[node or random.choice(self.nodes)][0]
            link.unary.add(task := self.loop.create_task(link.execute(call)))
            task.add_done_callback(link.unary.discard)
        else:
            node = node or self.leaders.get(call.group) or random.choice(self.nodes)
            random.choice(self.links[node]).send(call)

    def answered(self, call: Call, node: int, sent: int, reply: Message | None) -> None:
        got = now()
        self.log.add("copy", call.key, node, sent, got, reply and reply.SerializeToString())
        if reply is not None and not reply.HasField("refusal"):
            call.until = 0
            then, call.then = call.then, None
            if then:
                then(reply)
            return
        reason = reply.refusal.reason if reply is not None else 0
        if reply is None or reason == Refusal.NOT_LEADER:
            hint = reply.refusal.leader if reply is not None else 0
            self.leaders[call.group] = hint if hint in self.links else random.choice(self.nodes)
        self.retry(call, reason)

    def retry(self, call: Call, reason: int) -> None:
        # Half of those that are refused as busy are left so, to see that they never take effect.
        gives_up = reason in FINAL or (reason == Refusal.BUSY and random.random() < 0.5)
        if not gives_up and call.tries < 6 and now() < call.until:
            self.loop.call_later(0.004 * 3**call.tries * random.random(), self.send, call)

    @property
    def open(self) -> int:
        links = [it for links in self.links.values() for it in links]
        piped = len(self.pipe.open) if self.pipe else 0
        return piped + sum(len(it.open) + len(it.unary) for it in links)

    async def close(self) -> None:
        """Whatever is still open after 15 s is recorded as unanswered."""
        for _ in range(75):
            await asyncio.sleep(0.2)
            if not self.open:
                break
        self.send = lambda *_: None  # type: ignore[method-assign]
        for links in self.links.values():
            for it in links:
                tasks = [it.task, *it.unary]
                for task in tasks:
                    task.cancel()
                await asyncio.wait(tasks)
                await it.channel.close()
        if self.pipe:
            await self.pipe.close()
        self.log.flush()


class Link:
    """One connection, with one `Pipeline` stream."""

    def __init__(self, client: Client, node: int) -> None:
        self.client, self.node = client, node
        self.channel: Any = grpc.aio.insecure_channel(client.addresses[node], CHANNEL_OPTIONS)
        self.call_once: Any = self.channel.unary_unary("/quillmark.v1.Ledger/Execute")
        self.open: dict[int, tuple[Call, int]] = {}
        self.unary: set[asyncio.Task[None]] = set()
        self.unsent: list[bytes] = []
        self.tags, self.is_up, self.has_mail = 0, False, asyncio.Event()
        self.task = asyncio.create_task(self.run())

    def send(self, call: Call) -> None:
        if not self.is_up or len(self.open) > 30_000:
            self.client.leaders.pop(call.group, 0)
            self.client.retry(call, 0)
            return
        self.tags += 1
        self.open[self.tags] = call, now()
        request = call.request + b"\x08" + varint(self.tags)  # Sets the field `tag`.
        self.unsent.append(b"\x0a" + varint(len(request)) + request)  # An item of a batch.
        self.has_mail.set()

    async def write(self, stream: Any) -> None:
        with suppress(grpc.RpcError, asyncio.InvalidStateError):
            while await self.has_mail.wait():
                batch, self.unsent = self.unsent[:1000], self.unsent[1000:]
                if not self.unsent:
                    self.has_mail.clear()
                await stream.write(b"".join(batch))
                await asyncio.sleep(0.001 if self.unsent else 0.006)

    async def run(self) -> None:
        while True:
            await self.channel.channel_ready()
            stream = self.channel.stream_stream("/quillmark.v1.Ledger/Pipeline")()
            writer, self.is_up = asyncio.create_task(self.write(stream)), True
            try:
                with suppress(grpc.RpcError):
                    async for batch in stream:
                        for reply in pb.ReplyBatch.FromString(batch).replies:
                            if (found := self.open.pop(reply.tag, None)) is None:
                                self.client.log.add("stray", self.node, reply.SerializeToString())
                            else:
                                self.client.answered(found[0], self.node, found[1], reply)
            finally:
                writer.cancel()
                lost, self.open, self.unsent, self.is_up = self.open, {}, [], False
                self.has_mail.clear()
                for call, sent in lost.values():
                    self.client.answered(call, self.node, sent, None)
            await asyncio.sleep(0.1)

    async def execute(self, call: Call) -> None:
        """Any node may have run this copy, so its node is recorded as 0."""
        sent, reply = now(), None
        try:
            reply = pb.Reply.FromString(await self.call_once(call.request, timeout=10))
        except grpc.aio.AioRpcError as error:
            trailers: Any = error.trailing_metadata()
            found = dict([*trailers]) if trailers else {}
            if "quillmark-refusal" in found and "quillmark-indirect" not in found:
                refusal = {"reason": found["quillmark-refusal"], "message": error.details()}
                reply = pb.Reply(refusal=refusal)
        finally:
            self.client.answered(call, 0, sent, reply)


class Pipe:
    """The Rust client, whose one answer stands for all the copies that it has sent."""

    def __init__(self, client: Client, process: asyncio.subprocess.Process) -> None:
        self.client, self.process, self.tags = client, process, 0
        self.open: dict[int, tuple[Call, int]] = {}
        self.task = asyncio.create_task(self.read())

    def send(self, call: Call) -> None:
        assert self.process.stdin
        self.tags += 1
        self.open[self.tags] = call, now()
        request = call.request + b"\x08" + varint(self.tags)
        self.process.stdin.write(len(request).to_bytes(4, "little") + request)

    async def read(self) -> None:
        output = self.process.stdout
        assert output
        with suppress(asyncio.IncompleteReadError):
            while length := await output.readexactly(4):
                data = await output.readexactly(int.from_bytes(length, "little"))
                call, sent = self.open.pop((reply := pb.Reply.FromString(data)).tag)
                self.client.answered(call, RUST_CLIENT, sent, reply)

    async def close(self) -> None:
        assert not self.task.done(), "The Rust client has ended by itself."
        self.process.kill()
        await self.task
        for call, sent in self.open.values():
            self.client.answered(call, RUST_CLIENT, sent, None)


def varint(number: int) -> bytes:
    out = bytearray()
    while number > 127:
        out.append(number & 127 | 128)
        number >>= 7
    out.append(number)
    return bytes(out)
