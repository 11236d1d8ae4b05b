// The names by which a certificate may be revoked.

import { createHash } from "node:crypto";

/** The orders of P-256 and P-384. */
const ORDERS = [
  0xffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551n,
  BigInt(`0x${"f".repeat(48)}c7634d81f4372ddf581a0db248b0a77aecec196accc52973`),
];
/** How the identifiers of ECDSA begin. */
const ECDSA = Buffer.from("2a8648ce3d04", "hex");
const [SEQUENCE, BIT_STRING, INTEGER] = [0x30, 0x03, 0x02];

/**
 * Those of every form that a holder can give it.
 *
 * The ECDSA signature `(r, n - s)` is valid whenever `(r, s)` is. The parts that are not signed
 * are encoded anew, so that another spelling of them changes nothing.
 */
export function fingerprints(certificate: Buffer): string[] {
  const forms = [certificate];
  const [body, , signature] = members(certificate);
  // The signed part repeats the algorithm, as its first sequence.
  const algorithm = body && members(body).find((it) => it[0] === SEQUENCE);
  if (!algorithm || !signature) throw new RangeError("a certificate lacks its signature");
  if (algorithm.includes(ECDSA)) {
    const numbers = members(contents(signature).subarray(1));
    const [r = 0n, s = 0n] = numbers.map((it) => BigInt(`0x${contents(it).toString("hex")}`));
    for (const other of [s, ...ORDERS.filter((it) => it > s).map((it) => it - s)]) {
      const bits = encode(SEQUENCE, integer(r), integer(other));
      forms.push(encode(SEQUENCE, body, algorithm, encode(BIT_STRING, Buffer.of(0), bits)));
    }
  }
  return forms.map((form) => createHash("sha256").update(form).digest("hex"));
}

/** Where the contents of the first value in DER begin and end. */
function extent(der: Buffer): [number, number] {
  const first = der.readUInt8(1);
  if (first < 0x80) return [2, 2 + first];
  const start = 2 + first - 0x80;
  return [start, start + der.readUIntBE(2, first - 0x80)];
}

function contents(der: Buffer): Buffer {
  return der.subarray(...extent(der));
}

function members(sequence: Buffer): Buffer[] {
  const found = [];
  for (let rest = contents(sequence); rest.length; rest = rest.subarray(extent(rest)[1])) {
    found.push(rest.subarray(0, extent(rest)[1]));
  }
  return found;
}

function encode(tag: number, ...parts: Buffer[]): Buffer {
  const body = Buffer.concat(parts);
  const length = bigEndian(BigInt(body.length));
  const head = body.length < 0x80 ? [tag] : [tag, 0x80 + length.length];
  return Buffer.concat([Buffer.from(head), length, body]);
}

function integer(number: bigint): Buffer {
  const bytes = bigEndian(number);
  return encode(INTEGER, Buffer.alloc(bytes.readUInt8() >> 7), bytes);
}

function bigEndian(number: bigint): Buffer {
  const hex = number.toString(16);
  return Buffer.from(hex.length % 2 ? `0${hex}` : hex, "hex");
}
