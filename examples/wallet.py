"""A marketplace's wallet, with currencies, credit limits, freezes, card holds and a payroll.

    pip install clients/python
    python examples/wallet.py 127.0.0.1:7101

It checks nothing itself. The servers enforce every rule, against other programs too, and raise
`Aborted` with the rule's name as its `reason`. Each call is safe to repeat after any error.
An account is named CURRENCY/OWNER. With TLS it needs a certificate that may set rules.
"""

import asyncio
import sys
from datetime import timedelta

from quillmark import Aborted, AsyncClient, Change, Paid, ops

# The owner of the accounts that buy and sell currencies.
DEALER = "dealer"


def currency_of(account: str) -> str:
    return account.partition("/")[0]


class Wallet:
    def __init__(self, client: AsyncClient) -> None:
        self.client = client

    async def open(self, account: str, floor: int | None = 0) -> None:
        """A negative floor is a credit limit. An account for the outside world has none."""
        await self.client.open_account(account, currency_of(account), floor=floor)

    async def set_state(self, account: str, state: ops.State) -> None:
        await self.client.set_rules(account, state=state)

    async def close(self, account: str, heir: str) -> None:
        """Gives what is left to `heir`. It is declined if a payment overtakes it, so repeat it."""
        left, currency = max(await self.balance(account), 0), currency_of(account)
        emptying = [ops.add("balance", -left), ops.set_rules(state="closed")]
        credit = [(heir, [ops.add("balance", left)], currency)] if left else []
        leg = (account, emptying, currency) if left else (account, emptying[1:])
        await self.client.transact([leg, *credit], memo="Closing")

    async def balance(self, account: str) -> int:
        return int(await self.client.get(account, "balance") or 0)

    async def pay(self, key: str, payer: str, payee: str, amount: int, memo: str = "") -> Paid:
        currency = currency_of(payer)
        return await self.client.transfer(
            payer, payee, amount, key=key, currency=currency, memo=memo
        )

    async def exchange(
        self, key: str, owner: str, sell: tuple[str, int], buy: tuple[str, int]
    ) -> Paid:
        """`sell` and `buy` are each a currency and an amount."""
        (sold, out), (bought, back) = sell, buy
        return await self.client.transfer(
            f"{sold}/{owner}",
            f"{sold}/{DEALER}",
            out,
            key=key,
            currency=sold,
            in_return=(f"{bought}/{DEALER}", f"{bought}/{owner}", back, bought),
        )

    async def authorize(self, id: str, payer: str, amount: int, lifetime: timedelta) -> None:
        await self.client.hold(payer, id, amount, currency=currency_of(payer), lifetime=lifetime)

    async def settle(self, id: str, payer: str, payee: str, amount: int) -> Paid:
        """Takes up to the amount that was authorized, and frees the rest."""
        key, currency = f"settle/{id}", currency_of(payer)
        return await self.client.capture(payer, id, payee, amount, currency=currency, key=key)

    async def cancel(self, id: str, payer: str) -> None:
        await self.client.void(payer, id)

    async def find(self, payer: str, key: str) -> Change | None:
        return await self.client.payment(payer, key)

    async def payroll(self, run: str, employer: str, wages: dict[str, int]) -> dict[str, str]:
        """Returns who could not be paid, and why. Their money stays in escrow for a repeat.

        The employer pays for all or for none. The wages then arrive one by one, since a
        transaction has 16 accounts at most.
        """
        escrow = f"{currency_of(employer)}/escrow/{employer}/{run}"
        await self.open(escrow)
        await self.pay(f"payroll/{run}", employer, escrow, sum(wages.values()))
        waiting, declined = iter(wages.items()), dict[str, str]()

        async def clerk() -> None:
            for employee, amount in waiting:
                try:
                    await self.pay(employee, escrow, employee, amount, memo=f"Wages, {run}")
                except Aborted as aborted:
                    declined[employee] = aborted.reason

        await asyncio.gather(*(clerk() for _ in range(100)))
        return declined

    async def sums(self, prefix: str = "") -> dict[str, int]:
        """What the accounts with this prefix hold at one instant, by currency."""
        return (await self.client.sum(prefix)).totals


async def main(address: str) -> None:
    async with AsyncClient([address], timeout=30) as client:
        wallet = Wallet(client)
        await wallet.open("EUR/bank", floor=None)
        await wallet.open("EUR/alice")
        await wallet.open("EUR/hotel")
        await wallet.pay("deposit-1", "EUR/bank", "EUR/alice", 10_000)
        await wallet.pay("dinner-1", "EUR/alice", "EUR/hotel", 2_500)
        print(f"Alice has {await wallet.balance('EUR/alice')}.")


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1]))
