"""A write takes the id that its group offers, unless a copy under the old one may have run."""

import asyncio

from scripted_node import cluster, start

from quillmark import AsyncClient, OutcomeUnknown, attempt, ops
from quillmark import quillmark_pb2 as wire

FRESH = bytes(range(16))
# A stall of the machine must not put the first write in doubt.
attempt.ATTEMPT_SECONDS = 60
ids = {b"sure": [], b"doubtful": []}


async def offer(batches, context):
    await context.send_initial_metadata(())
    async for batch in batches:
        for request in batch.requests:
            seen = ids.get(request.account, [])
            seen.append(request.request_id)
            if request.request_id == FRESH:
                outcome = {"done": wire.Done()}
            elif request.account == b"doubtful" and len(seen) == 1:
                outcome = {"refusal": wire.Refusal(reason=wire.Refusal.OUTCOME_UNKNOWN)}
            else:
                outcome = {"refusal": wire.Refusal(reason=wire.Refusal.EXPIRED, fresh_id=FRESH)}
            yield wire.ReplyBatch(replies=[wire.Reply(tag=request.tag, **outcome)])


async def main() -> None:
    server = await start(offer)
    async with AsyncClient([cluster.nodes[0].client_address], timeout=30) as client:
        await client.put("sure", "key", "value")
        assert len(ids[b"sure"]) == 2, ids
        try:
            await client.execute("doubtful", [ops.put("key", "value")], timeout=3)
        except OutcomeUnknown:
            assert len(set(ids[b"doubtful"])) == 1, ids
        else:
            raise AssertionError("it may have run twice")
    await server.stop(None)


asyncio.run(main())
