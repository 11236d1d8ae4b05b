// Accounts with rules, and their holds. Each of these calls is safe to repeat after any error.

import { create } from "@bufbuild/protobuf";
import { type Amount, type Data, fields } from "./arguments.js";
import { Aborted, InsufficientFunds } from "./errors.js";
import { OpSchema } from "./generated/quillmark_pb.js";
import * as ops from "./ops.js";
import { request, type Send, soleResult, transaction } from "./requests.js";

/** An account's rules and its money, at one instant. */
export interface Account {
  currency: string;
  state: ops.State;
  floor: bigint | null;
  balance: bigint;
  /** The part of the balance that open holds have reserved. */
  held: bigint;
}

/** A part of a balance that no debit can spend. */
export interface Hold {
  account: Data;
  /** An account uses each only once. */
  id: Data;
  amount: Amount;
  currency: string;
  /** It expires by itself after this long. */
  lifetimeMs: number;
}

export async function readAccount(send: Send, account: Data): Promise<Account | null> {
  const op = create(OpSchema, { kind: { case: "getAccount", value: {} } });
  try {
    const found = soleResult(await send(request(account, [op]))).account;
    if (!found) return null;
    const { currency, floor = null, balance, held } = found;
    return { currency, state: ops.STATES[found.state - 1] as ops.State, floor, balance, held };
  } catch (error) {
    if (error instanceof Aborted && error.reason === "NO_RULES") return null;
    throw error;
  }
}

export async function placeHold(send: Send, it: Hold): Promise<void> {
  fields("a hold", it, ["account", "id", "amount", "currency", "lifetimeMs"]);
  const { account, id, amount, currency, lifetimeMs } = it;
  try {
    await send(transaction([{ account, currency, ops: [ops.hold(id, amount, lifetimeMs)] }], ""));
  } catch (error) {
    if (!(error instanceof Aborted)) throw error;
    if (error.reason === "BELOW_FLOOR") throw new InsufficientFunds(error);
    if (error.reason !== "HOLD_EXISTS" || record(error)[1] !== String(amount)) throw error;
    // A repeat is recognised before the currency is checked.
    if ((await readAccount(send, account))?.currency !== currency) throw error;
  }
}

export async function voidHold(send: Send, account: Data, id: Data): Promise<void> {
  try {
    await send(transaction([{ account, ops: [ops.release(id)] }], ""));
  } catch (error) {
    if (!(error instanceof Aborted)) throw error;
    const wasVoided = error.reason === "HOLD_ENDED" && record(error)[0] === "voided";
    if (!wasVoided && error.reason !== "HOLD_EXPIRED") throw error;
  }
}

/** The state, the amount, what has been captured and the expiry of the hold that declined it. */
function record({ current }: Aborted): string[] {
  return String(current).split(" ");
}
