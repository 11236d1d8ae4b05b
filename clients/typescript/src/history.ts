// An account's history, and its past values.

import { create } from "@bufbuild/protobuf";
import { type Data, data, fields, flag, ledgerTime, type Time } from "./arguments.js";
import { Busy, NotRun, NotYet, TooOld } from "./errors.js";
import * as wire from "./generated/quillmark_pb.js";
import { buffer, request, type Send, soleResult } from "./requests.js";

const PAGE_CHANGES = 1000;
/** Before every write. On the wire, 0 would leave the choice of a time to the node. */
export const EARLIEST = 1n;

/** The times in `(after, through]`. */
export interface Period {
  /** Without it, from the oldest change that is kept. */
  after?: Time;
  /** Without it, until the first page is asked for. */
  through?: Time;
  /** The newest first. */
  reverse?: boolean;
}

/** What one write did to one key. */
export interface KeyChange {
  key: Buffer;
  /** What it held afterwards, such as the running balance. */
  value: Buffer | null;
  /** What was added, if that was all that was done to it. */
  delta: bigint | null;
}

/** One account that a transaction changed. */
export interface ChangedLeg {
  account: Buffer;
  currency: string;
  /** What was added to its balance, if that was all that was done to it. */
  delta: bigint | null;
}

/** What one write did to one account. */
export interface Change {
  account: Buffer;
  time: bigint;
  /** With `time`, it is the same in all the accounts of one transaction. */
  requestId: Buffer;
  /** How many the write changed. */
  accounts: number;
  memo: Buffer;
  keys: KeyChange[];
  /** That of a transaction's first leg, such as the payer. It is empty for any other write. */
  firstAccount: Buffer;
  /** Whose certificate made the write. */
  caller: string;
  /** Only the change of `firstAccount` lists them. */
  legs: ChangedLeg[];
}

export async function* changes(send: Send, account: Data, period: Period): AsyncGenerator<Change> {
  const { reverse = false } = fields("a period", period, ["after", "through", "reverse"]);
  const bound = (time?: Time) => (time === undefined ? 0n : ledgerTime(time) || EARLIEST);
  const name = data("account", account);
  const order = { limit: PAGE_CHANGES, reverse: flag("reverse", reverse), maySplit: true };
  let afterRequestId: Uint8Array | undefined;
  let span = { after: bound(period.after), through: bound(period.through) };
  for (;;) {
    const wanted = create(wire.StatementSchema, { ...span, ...order, afterRequestId });
    const page = await ask(send, name, wanted);
    for (const it of page.changes) yield change(it);
    const last = page.changes.at(-1);
    if (!page.more || !last) return;
    afterRequestId = page.isSplit ? last.requestId : undefined;
    span = reverse
      ? { after: page.after || EARLIEST, through: last.time - (page.isSplit ? 0n : 1n) }
      : { after: last.time, through: page.through };
  }
}

export async function pastValue(
  send: Send,
  account: Data,
  key: Data,
  time: Time,
): Promise<Buffer | null> {
  const wanted = { through: ledgerTime(time) || EARLIEST, keys: [data("key", key)] };
  const [found] = (await ask(send, account, create(wire.StatementSchema, wanted))).values;
  return found ? buffer(found.value) : null;
}

/** The change that gave a key its value, or `null` if it has none. */
export async function lastChange(send: Send, account: Data, key: Buffer): Promise<Change | null> {
  const wanted = { keys: [key], ofKey: true, limit: 1, reverse: true };
  const { values, changes } = await ask(send, account, create(wire.StatementSchema, wanted));
  if (!values.length) return null;
  if (!changes[0]) throw new TooOld("the key exists, but the change that wrote it has expired");
  return change(changes[0]);
}

async function ask(
  send: Send,
  account: Data,
  value: wire.Statement,
): Promise<wire.StatementResult> {
  const op = create(wire.OpSchema, { kind: { case: "statement", value } });
  try {
    const { statement } = soleResult(await send(request(account, [op])));
    if (!statement) throw new NotRun("the node's reply has no statement");
    return statement;
  } catch (error) {
    const now = ledgerTime(new Date());
    const isEarly = error instanceof Busy && (value.after > now || value.through > now);
    throw isEarly ? new NotYet("that time is still in the future") : error;
  }
}

export function change(it: wire.Change): Change {
  const { account, time, requestId, accounts, memo, keys, firstAccount, caller, legs } = it;
  return {
    account: buffer(account),
    time,
    requestId: buffer(requestId),
    accounts,
    memo: buffer(memo),
    keys: keys.map(({ key, value, delta, deltaSum }) => ({
      key: buffer(key),
      value: value ? buffer(value) : null,
      delta: delta ?? deltaSum ?? null,
    })),
    firstAccount: buffer(firstAccount),
    caller,
    legs: legs.map(({ account, currency, delta }) => ({
      account: buffer(account),
      currency,
      delta: delta ?? null,
    })),
  };
}
