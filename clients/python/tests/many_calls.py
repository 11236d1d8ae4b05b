"""Calls beyond the bounds wait unsent, and those to one merchant hold up no other account's."""

import asyncio
import time
from collections import Counter

from quillmark import Busy, arguments, ops, places


async def main() -> None:
    places.STUCK_SECONDS = 3600
    gate, answers, begun = places.Places(), asyncio.Event(), Counter[str]()

    def pay(payer: str, payee: str, until: float) -> asyncio.Task[None]:
        async def call() -> None:
            begun[payee] += 1
            await answers.wait()

        request = arguments.transaction(
            [(it, [ops.add("balance", 1)]) for it in (payer, payee)], b""
        )
        return asyncio.create_task(gate.run(request, until, call))

    later = time.monotonic() + 3600
    calls = [pay(f"payer-{i}", "merchant", later) for i in range(5000)]
    calls.append(pay("alice", "bob", later))
    [late] = await asyncio.gather(
        pay("carol", "merchant", time.monotonic()), return_exceptions=True
    )
    assert isinstance(late, Busy), late
    # The first was judged by its payer, since the merchant was no busier then.
    assert begun == {"merchant": places.OPEN_CALLS_PER_ACCOUNT + 1, "bob": 1}, begun
    calls.pop(1000).cancel()
    answers.set()
    await asyncio.gather(*calls)
    assert begun["merchant"] == 4999 and not gate._accounts, begun

    budget = places.RetryBudget()
    assert sum(budget.pay() for _ in range(1000)) == places.SAVED_RETRIES
    for _ in range(100):
        budget.earn()
    assert sum(budget.pay() for _ in range(1000)) == 20


asyncio.run(main())
