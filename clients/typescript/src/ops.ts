// The operations of a request.

import { create } from "@bufbuild/protobuf";
import { type Amount, amount, count, type Data, data, fields, flag, text } from "./arguments.js";
import { type Op, OpSchema } from "./generated/quillmark_pb.js";

/** In the order of their numbers, from 1. */
export const STATES = ["open", "no-debits", "frozen", "closed"] as const;
export type State = (typeof STATES)[number];

/** What is left out stays as it is. */
export interface RulesChange {
  state?: State;
  /** `null` is no floor. */
  floor?: Amount | null;
}

/** The keys in `[start, end)`. */
export interface Range {
  start?: Data;
  /** Absent or empty, it is no bound. */
  end?: Data;
  /** Descending, from the last key before `end`. */
  reverse?: boolean;
}

export function get(key: Data): Op {
  return create(OpSchema, { kind: { case: "get", value: { key: data("key", key) } } });
}

export function put(key: Data, value: Data): Op {
  const put = { key: data("key", key), value: data("value", value) };
  return create(OpSchema, { kind: { case: "put", value: put } });
}

function remove(key: Data): Op {
  return create(OpSchema, { kind: { case: "delete", value: { key: data("key", key) } } });
}

export { remove as delete };

/** Adds to a number, and aborts the request if the sum would be below `floor`. */
export function add(key: Data, delta: Amount, options: { floor?: Amount | null } = {}): Op {
  const { floor = null } = fields("options", options, ["floor"]);
  const value = {
    key: data("key", key),
    delta: amount("delta", delta),
    floor: floor === null ? undefined : amount("floor", floor),
  };
  return create(OpSchema, { kind: { case: "add", value } });
}

/** Aborts the request unless the key holds `value`, or is missing if that is `null`. */
export function expect(key: Data, value: Data | null): Op {
  const held = value === null ? undefined : data("value", value);
  const expect = { key: data("key", key), value: held };
  return create(OpSchema, { kind: { case: "expect", value: expect } });
}

/** Reads up to `limit` keys, by default 100. The node may stop sooner, and then sets `more`. */
export function scan(range: Range & { limit?: number } = {}): Op {
  fields("a range", range, ["start", "end", "reverse", "limit"]);
  const { start = "", end = "", reverse = false, limit = 100 } = range;
  const value = {
    start: data("start", start),
    end: data("end", end),
    limit: count("limit", limit),
    reverse: flag("reverse", reverse),
  };
  return create(OpSchema, { kind: { case: "scan", value } });
}

/** Gives an account rules. It runs only in a leg, as do the next three. The floor is 0 by default. */
export function openAccount(currency: string, options: { floor?: Amount | null } = {}): Op {
  const { floor = 0 } = fields("options", options, ["floor"]);
  const value = {
    currency: text("currency", currency),
    floor: floor === null ? undefined : amount("floor", floor),
  };
  return create(OpSchema, { kind: { case: "openAccount", value } });
}

export function setRules(change: RulesChange): Op {
  const { state, floor } = fields("a change of rules", change, ["state", "floor"]);
  if (state !== undefined && !STATES.includes(state)) {
    throw new RangeError(`state must be one of ${STATES.join(", ")}, not ${state}`);
  }
  const value = {
    state: state ? STATES.indexOf(state) + 1 : 0,
    floor: floor === null || floor === undefined ? undefined : amount("floor", floor),
    noFloor: floor === null,
  };
  return create(OpSchema, { kind: { case: "setRules", value } });
}

/** Reserves a part of the balance. Its leg must name the currency. */
export function hold(id: Data, held: Amount, lifetimeMs: number): Op {
  if (!Number.isInteger(lifetimeMs) || lifetimeMs <= 0 || lifetimeMs * 1e6 >= 2 ** 63) {
    throw new RangeError(`lifetimeMs must be a whole number up to 100 years, not ${lifetimeMs}`);
  }
  const lifetimeNanos = BigInt(lifetimeMs) * 1_000_000n;
  const value = { id: data("id", id), amount: amount("amount", held), lifetimeNanos };
  return create(OpSchema, { kind: { case: "hold", value } });
}

/** Frees an amount of a hold for a debit that follows, or with 0 voids the hold. */
export function release(id: Data, freed: Amount = 0, options: { keepRest?: boolean } = {}): Op {
  const { keepRest = false } = fields("options", options, ["keepRest"]);
  const value = {
    id: data("id", id),
    amount: amount("amount", freed),
    keepRest: flag("keepRest", keepRest),
  };
  return create(OpSchema, { kind: { case: "release", value } });
}
