"""A link to a host name ends when it is closed, at whichever step of its start that comes."""

import asyncio

from quillmark.link import Link


class Prompt:
    """A node and its stream. It answers at once, so that the steps are the same in every run."""

    address = "node.test:7101"

    async def pipeline(self):
        return self

    async def wait_for_connection(self):
        pass

    async def initial_metadata(self):
        pass

    def done(self):
        return False

    async def probe(self, _):
        pass

    async def aclose(self):
        pass

    def cancel(self):
        pass

    def __aiter__(self):
        return self

    async def __anext__(self):
        await asyncio.Event().wait()


async def main() -> None:
    for steps in range(20):
        link = Link(Prompt(), is_trusted=False)
        for _ in range(steps):
            await asyncio.sleep(0)
        was_trusted = link.is_trusted
        link.close()
        ended, _ = await asyncio.wait([link.task], timeout=30)
        assert ended, f"it was closed after {steps} steps, and has not ended"
    assert was_trusted, "the last link should have had time to start"


asyncio.run(main())
