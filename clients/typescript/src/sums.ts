// Sums over many accounts.

import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import type { Ask } from "./any-node.js";
import { type Data, data, fields, ledgerTime, type Time } from "./arguments.js";
import { SumReplySchema, SumRequestSchema } from "./generated/quillmark_pb.js";

/** What to add up. */
export interface SumOf {
  /** Only the accounts whose names begin with this. */
  prefix?: Data;
  /** By default it is `balance`. */
  key?: Data;
  /** By default it is now. To sum further prefixes at the same cut, give the first one's time. */
  at?: Time;
}

/** What a key adds up to in one currency. */
export interface CurrencySum {
  /** It is empty for the accounts without rules, and for any key but `balance`. */
  currency: string;
  sum: bigint;
  /** How many held the key. */
  accounts: number;
}

export interface Sums {
  time: bigint;
  sums: CurrencySum[];
}

export async function sum(ask: Ask, of: SumOf): Promise<Sums> {
  const { prefix = "", key = "balance", at } = fields("a sum", of, ["prefix", "key", "at"]);
  const request = create(SumRequestSchema, {
    prefix: data("prefix", prefix),
    key: data("key", key),
    time: at === undefined ? 0n : ledgerTime(at) || 1n,
  });
  for (;;) {
    const reply = await ask("Accounts/Sum", toBinary(SumRequestSchema, request));
    const { time, sums, nextPageToken } = fromBinary(SumReplySchema, reply);
    request.pageToken = nextPageToken;
    if (nextPageToken.length) continue;
    return {
      time,
      sums: sums.map(({ currency, sum, accounts }) => ({
        currency,
        sum: BigInt(sum),
        accounts: Number(accounts),
      })),
    };
  }
}
