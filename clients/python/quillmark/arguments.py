"""Checks what callers pass. Protobuf would take `None` for 0 or for nothing, and say no word."""

import math
import operator
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from numbers import Real
from typing import SupportsIndex, TypeVar

from . import errors
from . import quillmark_pb2 as wire

T = TypeVar("T")


def instance(name: str, value: object, kind: type[T]) -> T:
    if not isinstance(value, kind):
        raise _wrong_type(name, kind.__name__, value)
    return value


def data(name: str, value: object) -> bytes:
    if not isinstance(value, str | bytes):
        raise _wrong_type(name, "str or bytes", value)
    return value.encode() if isinstance(value, str) else value


def integer(name: str, value: object) -> int:
    if isinstance(value, bool) or not isinstance(value, SupportsIndex):
        raise _wrong_type(name, "int", value)
    return operator.index(value)


def seconds(name: str, value: object) -> float:
    if isinstance(value, bool) or not isinstance(value, Real):
        raise _wrong_type(name, "a number of seconds", value)
    if math.isnan(value):
        raise ValueError(f"{name} must be a number of seconds, not NaN")
    return float(value)


def addresses(values: object) -> list[str]:
    """A mistyped one would go unnoticed for as long as another answers."""
    typed = (instance("an address", it, str).strip() for it in _items("addresses", "str", values))
    found = [it for it in dict.fromkeys(typed) if it]
    for address in found:
        match = re.fullmatch(r"(?:\[[^\s\]]+\]|[^\s,/:]+):([0-9]{1,5})", address)
        if not match or not 0 < int(match[1]) < 1 << 16:
            raise ValueError(f"an address must be HOST:PORT, not {address!r}")
    if not found:
        raise ValueError("a client needs an address")
    return found


def request(account: object, operations: object) -> wire.Request:
    """A copy, so that nothing which the caller does afterwards can change it."""
    built = wire.Request(account=data("account", account))
    for operation in _items("operations", "Op", operations):
        built.ops.append(instance("an operation", operation, wire.Op))
    return built


def transaction(parts: object, memo: object) -> wire.Request:
    transact = wire.Transact(legs=legs("legs", parts), memo=data("memo", memo))
    if not transact.legs:
        raise errors.Invalid("a transaction needs a leg")
    return request(transact.legs[0].account, [wire.Op(transact=transact)])


def legs(name: str, value: object) -> list[wire.Leg]:
    built = []
    for item in _tuples(name, "(account, operations)", (2, 3), value):
        it, currency = request(item[0], item[1]), item[2] if len(item) > 2 else ""
        currency = instance("currency", currency, str)
        built.append(wire.Leg(account=it.account, ops=it.ops, currency=currency))
    return built


def pairs(name: str, second: str, value: object) -> Iterator[tuple[bytes, object]]:
    for account, other in _tuples(name, f"(account, {second})", (2,), value):
        yield data("account", account), other


def _tuples(
    name: str, kind: str, lengths: tuple[int, ...], value: object
) -> Iterator[Sequence[object]]:
    """A dict is refused: if two of its accounts were the same, it has already lost a leg."""
    if isinstance(value, Mapping):
        raise _wrong_type(name, f"a list of {kind}", value)
    for item in _items(name, kind, value):
        if not isinstance(item, tuple | list) or len(item) not in lengths:
            raise _wrong_type(f"each of {name}", kind, item)
        yield item


def _items(name: str, kind: str, value: object) -> Iterable[object]:
    if isinstance(value, str | bytes) or not isinstance(value, Iterable):
        raise _wrong_type(name, f"a list of {kind}", value)
    return value


def _wrong_type(name: str, wanted: str, value: object) -> TypeError:
    return TypeError(f"{name} must be {wanted}, not {type(value).__name__}")
