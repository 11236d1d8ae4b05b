// Makes the calls of the conformance test: see crates/cli/tests/black_box/conformance/driver.rs.

import { isUtf8 } from "node:buffer";
import { createInterface } from "node:readline";
import * as quillmark from "quillmark";

// biome-ignore lint/suspicious/noExplicitAny: the test decides what it sends
type Json = any;

const { ops } = quillmark;
let client: quillmark.Client;

const data = (it: Json) => (Array.isArray(it) ? Uint8Array.from(it) : it);
const number = (it: Json) => (it === null ? null : BigInt(it));
const leg = ([account, list, currency]: Json) => ({
  account: data(account),
  ops: list.map(op),
  currency,
});
const entry = (it: quillmark.Entry) => [it.key, it.value];
const result = (it: quillmark.Result) => [it.value, it.entries.map(entry), it.more];

function op([kind, key, second, third, reverse]: Json): quillmark.Op {
  if (kind === "add") return ops.add(data(key), BigInt(second), { floor: number(third) });
  if (kind === "scan")
    return ops.scan({ start: data(key), end: data(second), limit: third, reverse });
  return ops[kind as "put"](data(key), data(second));
}

async function collect<T>(items: AsyncIterable<T>): Promise<T[]> {
  const all = [];
  for await (const item of items) all.push(item);
  return all;
}

const calls: Record<string, (...given: Json[]) => Promise<unknown>> = {
  async connect(addresses, timeoutMs, certs) {
    client?.close();
    const tls = certs ? quillmark.credentials(certs) : undefined;
    client = await quillmark.Client.connect(addresses, { timeoutMs, tls });
  },
  get: (account, key) => client.get(data(account), data(key)),
  get_at: (account, key, time) => client.getAt(data(account), data(key), BigInt(time)),
  put: (account, key, value) => client.put(data(account), data(key), data(value)),
  add: (account, key, delta) => client.add(data(account), data(key), BigInt(delta)),
  async execute(account, list) {
    return (await client.execute(data(account), list.map(op))).results.map(result);
  },
  async transact(legs, memo) {
    return (await client.transact(legs.map(leg), { memo })).legs.map((it) => it.map(result));
  },
  async transfer(key, payer, payee, amount, { fees = [], also = [], floor, memo, ...more }) {
    const back = more.in_return;
    const paid = await client.transfer({
      key: data(key),
      payer: data(payer),
      payee: data(payee),
      amount: BigInt(amount),
      fees: fees.map(([account, amount]: Json) => ({
        account: data(account),
        amount: BigInt(amount),
      })),
      floor: floor && BigInt(floor),
      memo,
      also: also.map(leg),
      currency: more.currency,
      hold: more.hold,
      keepRest: more.keep_rest,
      inReturn: back && {
        payer: back[0],
        payee: back[1],
        amount: BigInt(back[2]),
        currency: back[3],
      },
    });
    return paid.time;
  },
  async repeat(key, payer, payee, amount) {
    return (await client.transfer({ key, payer, payee, amount: BigInt(amount) })).paidAt;
  },
  async payment(payer, key) {
    const it = await client.payment(payer, key);
    const legs = it?.legs.map(({ account, currency, delta }) => [account, currency, delta]);
    return it && [it.time, it.memo, it.firstAccount, it.caller, legs];
  },
  async sum(prefix, key, at) {
    const { time, sums } = await client.sum({ prefix, key, at: number(at) ?? undefined });
    return [time, sums.map((it) => [it.currency, it.sum, it.accounts])];
  },
  now: () => client.now(),
  accounts: () => collect(client.accounts()),
  async follow(start, through, place, count) {
    const from = Array.isArray(start) ? data(start) : BigInt(start);
    const part = { through: BigInt(through), share: [place, count] as const };
    const batches = await collect(client.follow(from, part));
    const names = batches.flatMap((batch) => batch.changes.map((it) => it.account));
    return [names, [...(batches.at(-1)?.cursor ?? [])]];
  },
  open_account: (account, currency, floor) =>
    client.openAccount(account, currency, { floor: number(floor) }),
  set_state: (account, state) => client.setRules(account, { state }),
  set_floor: (account, floor) => client.setRules(account, { floor: number(floor) }),
  async account(account) {
    const it = await client.account(account);
    return it && [it.currency, it.state, it.floor, it.balance, it.held];
  },
  hold: (account, id, amount, currency, lifetimeMs) =>
    client.hold({ account, id, amount: BigInt(amount), currency, lifetimeMs }),
  void: (account, id) => client.void(account, id),
  async scan(account, start, end, reverse) {
    const range = { start: data(start), end: data(end), reverse };
    return (await collect(client.scan(data(account), range))).map(entry);
  },
  async statement(account, after, through, reverse) {
    const period = {
      after: number(after) ?? undefined,
      through: number(through) ?? undefined,
      reverse,
    };
    const changes = await collect(client.statement(data(account), period));
    const keys = (change: quillmark.Change) =>
      change.keys.map((it) => [it.key, it.value, it.delta]);
    return changes.map((it) => [it.time, it.accounts, it.memo, keys(it)]);
  },
};

function failure(error: Json) {
  const { name, message, balance, reason, leg, op, current } = error;
  const kinds: Json = {
    InsufficientFunds: [balance],
    KeyReused: [current],
    Aborted: [reason, leg, op, current],
  };
  return { error: [name, ...(kinds[name] ?? [])], message };
}

function plain(it: unknown): unknown {
  if (Buffer.isBuffer(it)) return isUtf8(it) ? it.toString() : [...it];
  if (Array.isArray(it)) return it.map(plain);
  return typeof it === "bigint" ? String(it) : it;
}

const lines = createInterface({ input: process.stdin });
lines.on("close", () => client?.close());
lines.on("line", async (line) => {
  const [id, isBrief, name, ...given] = JSON.parse(line);
  try {
    const ok = await calls[name]?.(...given);
    console.log(JSON.stringify({ id, ok: isBrief ? null : plain(ok) }));
  } catch (thrown) {
    const { error, message } = failure(thrown);
    console.log(JSON.stringify({ id, error: plain(error), message }));
  }
});
