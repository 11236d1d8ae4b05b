"""The names by which a certificate may be revoked."""

import hashlib

# The orders of P-256 and P-384.
ORDERS = (
    0xFFFFFFFF00000000FFFFFFFFFFFFFFFFBCE6FAADA7179E84F3B9CAC2FC632551,
    int("F" * 48 + "C7634D81F4372DDF581A0DB248B0A77AECEC196ACCC52973", 16),
)
SEQUENCE, BIT_STRING, INTEGER = 0x30, 0x03, 0x02


def fingerprints(certificate: bytes) -> set[str]:
    """Those of every form that a holder can give it.

    The ECDSA signature `(r, n - s)` is valid whenever `(r, s)` is. The parts that are not signed
    are encoded anew, so that another spelling of them changes nothing.
    """
    forms = [certificate]
    body, _, signature = _members(certificate)
    # The signed part repeats the algorithm, as its first sequence.
    algorithm = next(it for it in _members(body) if it[0] == SEQUENCE)
    bits = _split(signature)[1][1:]
    if b"\x2a\x86\x48\xce\x3d\x04" in algorithm:  # The identifiers of ECDSA.
        r, s = (int.from_bytes(_split(it)[1], "big") for it in _members(bits))
        for other in [s, *(order - s for order in ORDERS if order > s)]:
            bits = _encode(SEQUENCE, _integer(r) + _integer(other))
            forms.append(_encode(SEQUENCE, body + algorithm + _encode(BIT_STRING, b"\0" + bits)))
    return {hashlib.sha256(form).hexdigest() for form in forms}


def _split(data: bytes) -> tuple[bytes, bytes]:
    """The first value in DER: whole, and without its tag and length."""
    start, length = 2, data[1]
    if length == 0x80:
        raise ValueError("a certificate has a value of no stated length")
    if length > 0x80:
        start += length - 0x80
        length = int.from_bytes(data[2:start], "big")
    return data[: start + length], data[start : start + length]


def _members(sequence: bytes) -> list[bytes]:
    members, rest = [], _split(sequence)[1]
    while rest:
        members.append(_split(rest)[0])
        rest = rest[len(members[-1]) :]
    return members


def _encode(tag: int, contents: bytes) -> bytes:
    length = len(contents).to_bytes(4, "big").lstrip(b"\0")
    return bytes([tag] if len(contents) < 0x80 else [tag, 0x80 + len(length)]) + length + contents


def _integer(number: int) -> bytes:
    return _encode(INTEGER, number.to_bytes(number.bit_length() // 8 + 1, "big"))
