"""The accounts, and the requests that race for them."""

import random
from collections import deque
from collections.abc import Callable, Iterator

from api import SECOND, Message, pb

Plan = Iterator[tuple[float, Message]]  # Requests, each with the seconds until it is sent.


def names(prefix: str, count: int) -> list[bytes]:
    return [f"{prefix}{it}".encode() for it in range(count)]


MERCHANTS, SHOPS, PAYERS = names("eur/m", 3), names("eur/s", 12), names("eur/p", 800)
HOLDERS, FREEZABLE, DOLLARS = names("eur/h", 24), names("eur/f", 8), names("usd/p", 20)
BANKS, FEES = names("eur/bank", 4), b"eur/fees"
FREE, PLAIN = names("free/p", 200), names("plain/", 300)
ACCOUNTS = [*MERCHANTS, *SHOPS, *PAYERS, *HOLDERS, *FREEZABLE, *DOLLARS, *BANKS, *FREE, *PLAIN]
ACCOUNTS += [FEES, b"usd/bank", b"free/bank", b"free/merchant"]
pick, between, chance = random.choice, random.randint, random.random


def skewed(accounts: list[bytes]) -> bytes:
    return accounts[int(chance() ** 2 * len(accounts))]


def add(delta: int, floor: int | None = None, key: bytes = b"balance") -> Message:
    return pb.Op(add=pb.Add(key=key, delta=delta, floor=floor))


def get(key: bytes) -> Message:
    return pb.Op(get=pb.Get(key=key))


def put(key: bytes, value: bytes) -> Message:
    return pb.Op(put=pb.Put(key=key, value=value))


def expect(key: bytes, value: bytes | None) -> Message:
    return pb.Op(expect=pb.Expect(key=key, value=value))


def token() -> bytes:
    return b"%012x" % random.getrandbits(48)


def leg(account: bytes, *ops: Message) -> Message:
    return pb.Leg(
        account=account, ops=ops, currency={b"eur": "EUR", b"usd": "USD"}.get(account[:3])
    )


def bare(account: bytes, *ops: Message) -> Message:
    return pb.Leg(account=account, ops=ops)


def single(account: bytes, *ops: Message) -> Message:
    return pb.Request(account=account, ops=ops)


def transact(*legs: Message, memo: bytes = b"") -> Message:
    return single(legs[0].account, pb.Op(transact=pb.Transact(legs=legs, memo=memo)))


def transfer(payer: bytes, payee: bytes, amount: int, *first: Message, fee: int = 0) -> Message:
    floor = 0 if payer.startswith(b"free/p") else None
    legs = [leg(payer, *first, add(-amount - fee, floor)), leg(payee, add(amount))]
    return transact(*legs, *([leg(FEES, add(fee))] if fee else []), memo=b"%d" % amount)


def openings() -> Iterator[Message]:
    for it in ACCOUNTS:
        if currency := leg(it).currency:
            floor = None if b"bank" in it else -100 if it.endswith(b"7") else 0
            yield transact(bare(it, pb.Op(open_account={"currency": currency, "floor": floor})))


def deposits() -> Iterator[Message]:
    yield from (transfer(pick(BANKS), it, 300) for it in [*PAYERS, *HOLDERS, *FREEZABLE])
    yield from (transfer(b"free/bank", it, 300) for it in FREE)


def read_of(account: bytes) -> Message:
    """One of the reads that must see a write which has just been acknowledged."""
    key = b"count" if account in PLAIN else b"balance"
    if chance() < 0.5:
        return single(account, get(key))
    if chance() < 0.3 and leg(account).currency:
        return single(account, pb.Op(get_account={}))
    return single(account, pb.Op(statement={"limit": 5, "reverse": True, "keys": [key]}))


def flood_request(kind: str) -> Message:
    if kind == "payments":
        return transfer(pick(PAYERS), pick(MERCHANTS), 1)
    if kind == "transfers":
        payer, payee = random.sample(PAYERS, 2)
        return transfer(payer, payee, 1)
    if kind == "large":
        return single(pick(PLAIN), put(b"last", token() * 200), add(1, key=b"count"))
    return single(pick(PLAIN[:4] if kind == "hot" else PLAIN), add(1, key=b"count"))


class Workload:
    def __init__(self, favours_fast_path: bool) -> None:
        self.keyed: deque[Message] = deque(maxlen=40)
        self.mix: dict[Callable[[], Plan], float] = {
            self.purchase: 52,
            self.shop: 5,
            self.top_up: 5,
            self.between_payers: 3,
            self.payout: 0.2,
            self.exchange: 0.5,
            self.repeat: 1,
            self.without_rules: 10,
            self.hold: 1.5,
            self.freeze: 0.7,
            self.beside_a_freeze: 4,
            self.break_a_rule: 0.3,
            self.plain: 15,
            self.read: 2,
            self.disturb_a_merchant: 0.03,
        }
        if favours_fast_path:
            self.mix = {kind: weight / 5 for kind, weight in self.mix.items()}
            self.mix |= {self.purchase: 70, self.top_up: 6, self.without_rules: 12}

    def draw(self, count: int) -> Plan:
        for kind in random.choices([*self.mix], [*self.mix.values()], k=count):
            yield from kind()

    def purchase(self) -> Plan:
        key = b"payment/" + token()
        guard = [expect(key, None), put(key, b"terms")] if chance() < 0.3 else []
        fee = int(chance() < 0.25)
        request = transfer(skewed(PAYERS), skewed(MERCHANTS), between(1, 12), *guard, fee=fee)
        if guard:
            self.keyed.append(request)
        yield 0, request

    def shop(self) -> Plan:
        yield 0, transfer(skewed(PAYERS), skewed(SHOPS), between(1, 12), fee=1)

    def top_up(self) -> Plan:
        source = pick(MERCHANTS[:2]) if chance() < 0.1 else pick(BANKS)
        amount = between(40, 160)
        yield 0, transact(leg(skewed(PAYERS), add(amount)), leg(source, add(-amount)))

    def between_payers(self) -> Plan:
        payer, payee = random.sample(PAYERS[: pick([10, 800])], 2)
        yield 0, transfer(payer, payee, between(1, 60))

    def payout(self) -> Plan:
        payees = random.sample(PAYERS, between(3, 15))
        yield (
            0,
            transact(leg(pick(SHOPS), add(-9 * len(payees))), *(leg(it, add(9)) for it in payees)),
        )

    def exchange(self) -> Plan:
        amount = pick([-1, 1]) * between(1, 30)
        euros = leg(pick(PAYERS), add(-amount)), leg(pick(BANKS), add(amount))
        dollars = leg(pick(DOLLARS), add(2 * amount)), leg(b"usd/bank", add(-2 * amount))
        yield 0, transact(*euros, *dollars)

    def repeat(self) -> Plan:
        if self.keyed:
            yield 0, self.keyed[pick([-1, 0])]

    def without_rules(self) -> Plan:
        if chance() < 0.1:
            yield 0, transfer(b"free/bank", skewed(FREE), between(20, 90))
        else:
            yield 0, transfer(skewed(FREE), b"free/merchant", between(1, 12))

    def hold(self) -> Plan:
        """Captures, a void and a large debit all aim at one moment, which is often the expiry."""
        account, name, amount = pick(HOLDERS), token(), between(20, 150)
        life = pick([0.03, 0.1, 0.3, 1, 3])
        hold = pb.Op(hold={"id": name, "amount": amount, "lifetime_nanos": int(life * SECOND)})
        yield 0, transact(leg(account, hold))
        yield 0, transfer(pick(BANKS), account, between(20, 110))
        moment = life * pick([0.3, 0.9, 1])
        for _ in range(between(1, 3)):
            part = between(1, amount)
            release = pb.Op(release={"id": name, "amount": part, "keep_rest": chance() < 0.6})
            payee = pick([*MERCHANTS, *SHOPS[:2]])
            yield moment + chance() * 0.03, transfer(account, payee, part, release)
        if chance() < 0.5:
            yield moment + chance() * 0.03, transact(leg(account, pb.Op(release={"id": name})))
        yield moment + chance() * 0.03, transfer(account, pick(MERCHANTS), between(30, 250))

    def freeze(self) -> Plan:
        account = pick(FREEZABLE if chance() < 0.8 else HOLDERS)
        if chance() < 0.2:
            yield 0, transact(bare(account, pb.Op(set_rules={"floor": between(-60, 60)})))
            return
        yield 0, transact(bare(account, pb.Op(set_rules={"state": pick([2, 3, 3, 4])})))
        yield chance() * 0.2, transact(bare(account, pb.Op(set_rules={"state": 1})))

    def beside_a_freeze(self) -> Plan:
        if chance() < 0.6:
            yield 0, transfer(pick(FREEZABLE), pick(MERCHANTS), between(1, 30))
        else:
            yield 0, transfer(pick(BANKS), pick(FREEZABLE), between(1, 30))

    def break_a_rule(self) -> Plan:
        payer, merchant = pick(PAYERS), pick(MERCHANTS)
        ways = [
            single(payer, put(b"balance", b"1000000")),
            single(payer, add(5)),
            single(payer, put(b"quillmark/rules", b"EUR open none")),
            transact(leg(payer, add(-5)), leg(merchant, add(6))),
            transact(bare(pick(FREE), add(-5)), bare(pick(SHOPS), add(5))),
            transact(leg(payer, add(-5)), pb.Leg(account=pick(FREE), ops=[add(5)], currency="EUR")),
            transact(
                leg(b"usd/bank", add(-5)), pb.Leg(account=payer, ops=[add(5)], currency="USD")
            ),
        ]
        yield 0, pick(ways)

    def plain(self) -> Plan:
        account, key, value = skewed(PLAIN), b"k%d" % between(0, 3), b"%d" % between(0, 1)
        which = chance()
        if which < 0.7:
            yield 0, single(account, get(b"last"), put(b"last", token()), add(1, key=b"count"))
        elif which < 0.85:
            yield (
                0,
                single(account, expect(key, pick([None, value])), put(key, b"%d" % between(0, 1))),
            )
        elif which < 0.93:
            yield 0, single(account, get(key), pb.Op(delete={"key": key}))
        elif other := [it for it in [skewed(PLAIN)] if it != account]:
            second = expect(key, None) if chance() < 0.5 else put(b"last", token())
            yield 0, transact(bare(account, put(b"last", token())), bare(other[0], second))

    def read(self) -> Plan:
        which = chance()
        if which < 0.3:
            yield 0, single(skewed(PLAIN), pb.Op(scan={"reverse": chance() < 0.5}))
        elif which < 0.6:
            accounts = random.sample([*PAYERS[:10], *FREEZABLE], 3)
            yield 0, transact(*(bare(it, get(b"balance")) for it in accounts))
        else:
            yield 0, read_of(pick(pick([HOLDERS, FREEZABLE, PAYERS[:20]])))

    def disturb_a_merchant(self) -> Plan:
        """Each of these ends the merchant's standing prepares."""
        merchant, which = MERCHANTS[-1], chance()
        if which < 0.4:
            yield 0, transact(bare(merchant, pb.Op(set_rules={"state": 3})))
            for wait in 0.1, 1:
                yield wait, transact(bare(merchant, pb.Op(set_rules={"state": 1})))
        elif which < 0.7:
            yield 0, transact(bare(pick(MERCHANTS), get(b"balance")), bare(FEES, get(b"balance")))
        else:
            yield 0, transfer(merchant, pick(BANKS), between(500, 9000))
