"""Proxies for the links between nodes. Each line of input says which links are held or slow."""

import asyncio
import json
import sys
from contextlib import suppress

Link = tuple[int, int]


class Network:
    def __init__(self) -> None:
        self.held: set[Link] = set()
        self.delays: dict[Link, float] = {}
        self.writers: dict[Link, set[asyncio.StreamWriter]] = {}

    async def pump(
        self, link: Link, source: asyncio.StreamReader, to: asyncio.StreamWriter
    ) -> None:
        with suppress(OSError):
            while data := await source.read(1 << 18):
                if link in self.delays:
                    await asyncio.sleep(self.delays[link])
                while link in self.held:
                    await asyncio.sleep(0.02)
                to.write(data)
                await to.drain()
        to.close()

    async def listen(self, link: Link, host: str, port: int, target: int) -> None:
        async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            try:
                far_reader, far_writer = await asyncio.open_connection(host, target)
            except OSError:
                writer.close()
                return
            ends = self.writers.setdefault(link, set())
            ends |= {writer, far_writer}
            await asyncio.gather(
                self.pump(link, reader, far_writer), self.pump(link[::-1], far_reader, writer)
            )
            ends -= {writer, far_writer}

        await asyncio.start_server(serve, host, port)


async def main() -> None:
    network, (host, routes) = Network(), json.loads(sys.argv[1])
    for source, to, port, target in routes:
        await network.listen((source, to), host, port, target)
    print("ready", flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        order = json.loads(line)
        if order["reset"]:
            for link in network.held:
                for writer in network.writers.get(link, ()):
                    writer.transport.abort()
        network.held = {(a, b) for a, b in order["held"]}
        network.delays = {(a, b): order["delay"] for a, b in order["slow"]}


if __name__ == "__main__":
    asyncio.run(main())
