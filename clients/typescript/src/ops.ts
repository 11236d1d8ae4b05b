// The operations of a request.

import { create } from "@bufbuild/protobuf";
import { type Amount, amount, count, type Data, data, fields, flag } from "./arguments.js";
import { type Op, OpSchema } from "./generated/quillmark_pb.js";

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
