// Checks what callers pass. Types do not bind JavaScript, or whatever came out of JSON.

/** Text, which is sent as UTF-8, or bytes. */
export type Data = string | Uint8Array;

/** A signed 64-bit number. A `number` must be a safe integer, since any other has been rounded. */
export type Amount = bigint | number;

/** Nanoseconds since 1970, or a date. */
export type Time = bigint | Date;

const MAX_TIMEOUT_MS = 55_000;

/** A copy, so that nothing which the caller does afterwards can change it. */
export function data(name: string, value: Data): Buffer {
  if (value instanceof Uint8Array) return Buffer.from(value);
  if (typeof value !== "string") throw wrongType(name, "a string or a Uint8Array", value);
  // UTF-8 would have U+FFFD for each, so that different names became one.
  if (/\p{Surrogate}/u.test(value)) throw new RangeError(`${name} has half of a surrogate pair`);
  return Buffer.from(value);
}

export function amount(name: string, value: Amount): bigint {
  if (typeof value === "number") {
    if (Number.isSafeInteger(value)) return BigInt(value);
    throw new RangeError(`${name} must be a safe integer or a bigint, not ${value}`);
  }
  if (typeof value !== "bigint") throw wrongType(name, "a bigint or a number", value);
  if (BigInt.asIntN(64, value) !== value) throw new RangeError(`${name} must fit in 64 bits`);
  return value;
}

export function count(name: string, value: number): number {
  if (Number.isInteger(value) && value >= 0 && value < 2 ** 32) return value;
  throw new RangeError(`${name} must be an integer from 0 to 2^32 - 1, not ${value}`);
}

export function text(name: string, value: string): string {
  if (typeof value !== "string") throw wrongType(name, "a string", value);
  return value;
}

export function flag(name: string, value: boolean): boolean {
  if (typeof value !== "boolean") throw wrongType(name, "a boolean", value);
  return value;
}

/** Nanoseconds since 1970. */
export function ledgerTime(when: Time): bigint {
  const time = when instanceof Date ? BigInt(when.getTime()) * 1_000_000n : when;
  if (typeof time !== "bigint") throw wrongType("a time", "a bigint or a Date", time);
  if (BigInt.asUintN(64, time) === time) return time;
  throw new RangeError("a time must lie between 1970 and 2554");
}

/** Nodes refuse a deadline over 60 s ahead. This leaves room for their clocks to be behind. */
export function timeout(value: number): number {
  if (typeof value === "number" && value > 0) return Math.min(value, MAX_TIMEOUT_MS);
  throw new RangeError(`timeoutMs must be a positive number, not ${value}`);
}

export function list<T>(name: string, value: readonly T[]): readonly T[] {
  if (!Array.isArray(value)) throw wrongType(name, "an array", value);
  return value;
}

/** A misspelt field would be dropped without a word, and with it a fee or a floor. */
export function fields<T extends object>(name: string, value: T, known: (keyof T)[]): T {
  if (typeof value !== "object" || value === null || Array.isArray(value)) {
    throw wrongType(name, `an object with ${known.join(", ")}`, value);
  }
  const stray = Object.keys(value).find((it) => !known.includes(it as keyof T));
  if (stray === undefined) return value;
  throw new TypeError(`${name} may have ${known.join(", ")}, but not ${stray}`);
}

/** A mistyped one would go unnoticed for as long as another answers. */
export function addresses(values: readonly string[]): string[] {
  const found = new Set(list("addresses", values).map((it) => String(it).trim()));
  found.delete("");
  for (const address of found) {
    const port = Number(/^(?:\[[^\s\]]+\]|[^\s,/:]+):(\d{1,5})$/.exec(address)?.[1]);
    if (!(port > 0 && port < 2 ** 16)) {
      throw new RangeError(`an address must be HOST:PORT, not "${address}"`);
    }
  }
  if (found.size === 0) throw new RangeError("a client needs an address");
  return [...found];
}

export function wrongType(name: string, wanted: string, value: unknown): TypeError {
  const kind = value === null ? "null" : Array.isArray(value) ? "an array" : typeof value;
  return new TypeError(`${name} must be ${wanted}, not ${kind}`);
}
