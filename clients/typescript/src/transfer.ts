// Payments that are safe to repeat at any time.

import { type Amount, amount, type Data, data, fields, list } from "./arguments.js";
import { Aborted, InsufficientFunds, Invalid, KeyReused } from "./errors.js";
import * as ops from "./ops.js";
import { type Leg, leg, runOne, type Send, transaction } from "./requests.js";

const BALANCE = "balance";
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
  /** The least that the payer may be left with, by default 0. `null` allows any overdraft. */
  floor?: Amount | null;
  /** What the statements of all its accounts say of it, in at most 1 KiB. */
  memo?: Data;
  /** These are part of the same transaction, and run before the money moves. */
  also?: readonly Leg[];
}

/** A transfer has been made, exactly once. */
export interface Paid {
  /** Its ledger time, or `null` if an earlier call with the same key made it. */
  time: bigint | null;
}

interface Credit {
  account: Buffer;
  amount: bigint;
}

export async function pay(send: Send, it: Transfer): Promise<Paid> {
  fields("a transfer", it, ["key", "payer", "payee", "amount", "fees", "floor", "memo", "also"]);
  const { floor = 0, memo = "", also = [] } = it;
  const key = Buffer.concat([KEYS, data("key", it.key)]);
  if (key.length === KEYS.length || key.length > KEYS.length + KEY_BYTES) {
    throw new Invalid(`an idempotency key must be 1 to ${KEY_BYTES} bytes`);
  }
  const payer = data("payer", it.payer);
  const credits = creditsOf(it);
  const terms = termsOf(credits);
  const debit = ops.add(BALANCE, -total(payer, credits), { floor });
  const payerOps = [ops.expect(key, null), ops.put(key, terms), debit];
  const legs = [
    { account: payer, ops: payerOps },
    ...credits.map(({ account, amount }) => ({ account, ops: [ops.add(BALANCE, amount)] })),
  ];
  for (const extra of list("also", also).map(leg)) {
    const same = legs.find(({ account }) => account.equals(extra.account));
    if (!same) legs.push(extra);
    else if (legs.indexOf(same) > credits.length) same.ops.push(...extra.ops);
    else same.ops.splice(-1, 0, ...extra.ops);
  }

  try {
    return { time: (await send(transaction(legs, memo))).time };
  } catch (error) {
    if (!(error instanceof Aborted)) throw error;
    if (error.leg === 0 && error.op > 0) {
      const isShort = payerOps[error.op] === debit && error.reason === "BELOW_FLOOR";
      throw isShort ? new InsufficientFunds(error) : error;
    }
    // Of several legs that fail, any may be named. So this may be a repeat all the same.
    const earlier = error.leg ? (await runOne(send, payer, ops.get(key))).value : error.current;
    if (earlier?.equals(terms)) return { time: null };
    throw earlier ? new KeyReused(earlier) : error;
  }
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
function termsOf(credits: Credit[]): Buffer {
  // Latin-1 has one character for each byte.
  const term = (it: Credit) =>
    `${it.amount} to ${it.account.toString("latin1").replace(/[\\,]/g, "\\$&")}`;
  return Buffer.from(credits.map(term).join(", "), "latin1");
}
