// Payments that are safe to repeat at any time.

import { type Amount, amount, type Data, data, fields, list, text } from "./arguments.js";
import { Aborted, InsufficientFunds, Invalid, KeyReused } from "./errors.js";
import { type Change, type ChangedLeg, lastChange } from "./history.js";
import * as ops from "./ops.js";
import { type Leg, leg, runOne, type Send, transaction } from "./requests.js";

const BALANCE = "balance";
const RULES = "quillmark/rules";
/** The payer keeps each idempotency key under this, with the terms of its transfer. */
const KEYS = Buffer.from("payment/");
const KEY_BYTES = 256 - KEYS.length;

export interface Fee {
  account: Data;
  amount: Amount;
}

/** A payment on the key `balance`. The payer pays the amount and all fees. */
export interface Transfer {
  /** The idempotency key. A payer pays once for each. */
  key: Data;
  payer: Data;
  payee: Data;
  amount: Amount;
  fees?: readonly Fee[];
  /** Accounts with rules need it, and must all have it. */
  currency?: string;
  /** Makes it a capture of the payer's hold with this id, which must cover the fees too. */
  hold?: Data;
  /** Keeps the rest of that hold for further captures. Otherwise it ends. */
  keepRest?: boolean;
  /** Makes it an exchange, in which two further accounts move another currency. */
  inReturn?: Return;
  /**
   * The least that the payer may be left with. `null` allows any overdraft that its rules do.
   * That is the default with a currency, and otherwise it is 0.
   */
  floor?: Amount | null;
  /** What the statements of all its accounts say of it, in at most 1 KiB. */
  memo?: Data;
  /** These are part of the same transaction, and run before the money moves. */
  also?: readonly Leg[];
}

/** The second half of an exchange. */
export interface Return {
  payer: Data;
  payee: Data;
  amount: Amount;
  currency: string;
}

/** A transfer has been made, exactly once. */
export interface Paid {
  /** Its ledger time, or `null` if an earlier call with the same key made it. */
  time: bigint | null;
  /** Its time, whichever call made it. `null` if that history has expired, or was not read in time. */
  paidAt: bigint | null;
}

interface Credit {
  account: Buffer;
  amount: bigint;
}

export async function pay(send: Send, it: Transfer): Promise<Paid> {
  fields("a transfer", it, [
    "key",
    "payer",
    "payee",
    "amount",
    "fees",
    "floor",
    "memo",
    "also",
    "currency",
    "hold",
    "keepRest",
    "inReturn",
  ]);
  const { currency = "", floor = currency ? null : 0, memo = "", also = [], keepRest } = it;
  if (keepRest && it.hold === undefined) throw new Invalid("only a capture can keep the rest");
  const key = storedKey(it.key);
  const payer = data("payer", it.payer);
  const credits = creditsOf(it);
  const holds = it.hold === undefined ? [] : [data("hold", it.hold)];
  const back = it.inReturn === undefined ? undefined : returnOf(it.inReturn, payer, credits);
  const terms = termsOf(credits, holds, back);
  const sum = total(payer, credits);
  const debit = ops.add(BALANCE, -sum, { floor });
  const releases = holds.map((id) => ops.release(id, sum, { keepRest }));
  const payerOps = [ops.expect(key, null), ops.put(key, terms), ...releases, debit];
  const legs = [
    { account: payer, ops: payerOps, currency },
    ...credits.map(({ account, amount }) => post(account, amount, currency)),
  ];
  if (back) {
    legs.push(post(back.payer, -back.amount, back.currency));
    legs.push(post(back.payee, back.amount, back.currency));
  }
  const posted = legs.length;
  for (const extra of list("also", also).map(leg)) {
    const same = legs.find(({ account }) => account.equals(extra.account));
    if (!same) legs.push(extra);
    else if (legs.indexOf(same) >= posted) same.ops.push(...extra.ops);
    else same.ops.splice(-1, 0, ...extra.ops);
    if (same) same.currency ||= extra.currency;
  }

  try {
    const { time } = await send(transaction(legs, memo));
    return { time, paidAt: time };
  } catch (error) {
    if (!(error instanceof Aborted)) throw error;
    if (error.leg === 0 && error.op > 0) {
      const isShort = payerOps[error.op] === debit && error.reason === "BELOW_FLOOR";
      throw isShort ? new InsufficientFunds(error) : error;
    }
    // Of several legs that fail, any may be named. So this may be a repeat all the same.
    const earlier = error.leg ? (await runOne(send, payer, ops.get(key))).value : error.current;
    if (!earlier?.equals(terms)) throw earlier ? new KeyReused(earlier) : error;
    // It is known to have been paid, which an error would hide.
    const first = await lastChange(send, payer, key).catch(() => null);
    // The stored terms have no currency. A transfer may name none, as before there were rules.
    const differs = ({ account, currency }: ChangedLeg) =>
      legs.some((it) => it.account.equals(account) && it.currency && it.currency !== currency);
    if (first?.legs.some((it) => it.currency && differs(it))) throw new KeyReused(earlier);
    if (!first && (await namesAnotherCurrency(send, legs))) throw new KeyReused(earlier);
    return { time: null, paidAt: first?.time ?? null };
  }
}

/** An account's currency never changes, so no earlier transfer can have named another. */
async function namesAnotherCurrency(
  send: Send,
  legs: { account: Buffer; currency?: string }[],
): Promise<boolean> {
  for (const { account, currency } of legs) {
    if (!currency) continue;
    const rules = (await runOne(send, account, ops.get(RULES))).value;
    if (rules && !rules.toString().startsWith(`${currency} `)) return true;
  }
  return false;
}

export function findPayment(send: Send, payer: Data, key: Data): Promise<Change | null> {
  return lastChange(send, payer, storedKey(key));
}

function storedKey(given: Data): Buffer {
  const key = data("key", given);
  if (key.length && key.length <= KEY_BYTES) return Buffer.concat([KEYS, key]);
  throw new Invalid(`an idempotency key must be 1 to ${KEY_BYTES} bytes`);
}

/** The payee's, and then the fees' in the order of their accounts' bytes. */
function creditsOf({ payee, amount: paid, fees = [] }: Transfer): Credit[] {
  const others = list("fees", fees).map((fee) => {
    fields("a fee", fee, ["account", "amount"]);
    return { account: data("a fee's account", fee.account), amount: amount("a fee", fee.amount) };
  });
  others.sort((a, b) => a.account.compare(b.account));
  return [{ account: data("payee", payee), amount: amount("amount", paid) }, ...others];
}

function post(account: Buffer, delta: bigint, currency: string) {
  return { account, ops: [ops.add(BALANCE, delta)], currency };
}

function returnOf(given: Return, firstPayer: Buffer, credits: Credit[]) {
  fields("inReturn", given, ["payer", "payee", "amount", "currency"]);
  const [payer, payee] = [data("payer", given.payer), data("payee", given.payee)];
  const it = { amount: amount("amount", given.amount), currency: text("currency", given.currency) };
  if (it.amount <= 0n) throw new Invalid("an amount must be positive");
  if (!it.currency) throw new Invalid("an exchange must name its second currency");
  const others = [firstPayer, ...credits.map(({ account }) => account)];
  if (payer.equals(payee) || others.some((other) => other.equals(payer) || other.equals(payee))) {
    throw new Invalid("the accounts of an exchange must differ");
  }
  return { payer, payee, ...it };
}

function total(payer: Buffer, credits: Credit[]): bigint {
  const accounts = new Set([payer.toString("latin1")]);
  let sum = 0n;
  for (const { account, amount } of credits) {
    if (amount <= 0n) throw new Invalid("an amount must be positive");
    accounts.add(account.toString("latin1"));
    sum += amount;
  }
  if (sum >= 2n ** 63n) throw new Invalid("the amounts must add up to less than 2^63");
  if (accounts.size > credits.length) return sum;
  throw new Invalid("the payer, the payee and each fee's account must differ");
}

/** Such as `30 to shop, 1 to fees`. Every client of every release must write the same. */
function termsOf(credits: Credit[], holds: Buffer[], back?: ReturnType<typeof returnOf>): Buffer {
  // Latin-1 has one character for each byte.
  const name = (it: Buffer) => it.toString("latin1").replace(/[\\,]/g, "\\$&");
  const terms = credits.map((it) => `${it.amount} to ${name(it.account)}`);
  terms.push(...holds.map((id) => `of hold ${name(id)}`));
  if (back) terms.push(`for ${back.amount} to ${name(back.payee)}`, `from ${name(back.payer)}`);
  return Buffer.from(terms.join(", "), "latin1");
}
