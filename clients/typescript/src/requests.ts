// Requests and their results, as callers see them and as they go on the wire.

import { create, isMessage } from "@bufbuild/protobuf";
import { type Data, data, fields, list, text, wrongType } from "./arguments.js";
import { Aborted, type AbortReason, Invalid, OutcomeUnknown } from "./errors.js";
import * as wire from "./generated/quillmark_pb.js";

const WRITES = new Set<wire.Op["kind"]["case"]>([
  "put",
  "delete",
  "add",
  "openAccount",
  "setRules",
  "hold",
  "release",
]);

/** Sees a request through. It rejects unless the request was done. */
export type Send = (request: wire.Request) => Promise<Done>;

export interface Done {
  time: bigint;
  version: bigint;
  results: wire.OpResult[];
}

/** Operations on one account of a transaction. */
export interface Leg {
  account: Data;
  ops: readonly wire.Op[];
  /** The account's, if it has rules and the operations change its balance. */
  currency?: string;
}

export interface Entry {
  key: Buffer;
  value: Buffer;
}

/** What one operation returned. */
export interface Result {
  /** Of a get, or the sum of an add. */
  value: Buffer | null;
  /** Of a scan. */
  entries: Entry[];
  /** Whether the scan's range has further keys. */
  more: boolean;
}

/** Every operation ran, and what they wrote is durable on a majority. */
export interface Committed {
  results: Result[];
  /** It rises by one with each write to the account's group. */
  version: bigint;
  /** The ledger time of a write, or of what a read saw. */
  time: bigint;
}

/** A transaction ran in all its accounts. */
export interface Transacted {
  time: bigint;
  /** The results of each leg if it only read, and otherwise none. */
  legs: Result[][];
}

export function request(account: Data, ops: readonly wire.Op[]): wire.Request {
  const checked = leg({ account, ops });
  return create(wire.RequestSchema, { account: checked.account, ops: checked.ops });
}

export function leg(given: Leg): { account: Buffer; ops: wire.Op[]; currency: string } {
  const { account, ops, currency = "" } = fields("a leg", given, ["account", "ops", "currency"]);
  for (const op of list("ops", ops)) {
    if (!isMessage(op, wire.OpSchema)) throw wrongType("an operation", "made by `ops`", op);
  }
  return { account: data("account", account), ops: [...ops], currency: text("currency", currency) };
}

export function transaction(legs: readonly Leg[], memo: Data): wire.Request {
  const value = { legs: list("legs", legs).map(leg), memo: data("memo", memo) };
  if (!value.legs[0]) throw new Invalid("a transaction needs a leg");
  const op = create(wire.OpSchema, { kind: { case: "transact", value } });
  return request(value.legs[0].account, [op]);
}

export function writes({ kind }: wire.Op): boolean {
  if (kind.case === "transact") return kind.value.legs.some((it) => it.ops.some(writes));
  return WRITES.has(kind.case);
}

/** That of a request with one operation. */
export function soleResult({ results: [first] }: Done): wire.OpResult {
  if (!first) throw new OutcomeUnknown("the node's reply has no result");
  return first;
}

export async function runOne(send: Send, account: Data, op: wire.Op): Promise<Result> {
  return result(soleResult(await send(request(account, [op]))));
}

export function result({ value, entries, more }: wire.OpResult): Result {
  return {
    value: value ? buffer(value) : null,
    entries: entries.map((it) => ({ key: buffer(it.key), value: buffer(it.value) })),
    more,
  };
}

export function aborted({ reason, leg, op, current }: wire.Aborted): Aborted {
  const name = wire.Aborted_Reason[reason] as AbortReason;
  return new Aborted({ reason: name, leg, op, current: current ? buffer(current) : null });
}

/** The same memory. */
export function buffer(bytes: Uint8Array): Buffer {
  return Buffer.isBuffer(bytes) ? bytes : Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length);
}
