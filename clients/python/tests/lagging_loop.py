"""An event loop that has lagged gets all its answers within a few turns, and not one in each.

Its argument is a node's address.
"""

import asyncio
import sys
import time
from contextlib import aclosing

from quillmark.node import Node

CALLS = 900


async def main() -> None:
    # gRPC begins anew after its last channel has gone.
    for _ in range(2):
        async with aclosing(Node(sys.argv[1], None, "")) as node:
            calls = [asyncio.create_task(node.get_map(0, 1, 50)) for _ in range(CALLS)]
            answers = asyncio.gather(*calls, return_exceptions=True)
            for _ in range(CALLS // 6):
                if not answers.done():
                    time.sleep(0.25)
                    await asyncio.sleep(0)
            assert answers.done(), f"only {sum(it.done() for it in calls)} have come"
        del node, calls, answers


asyncio.run(main())
