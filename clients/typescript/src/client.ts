// The handle that callers hold.

import type { ChannelCredentials } from "@grpc/grpc-js";
import { type Ask, askAny } from "./any-node.js";
import type { Amount, Data, Time } from "./arguments.js";
import * as check from "./arguments.js";
import { Call } from "./call.js";
import { Cluster } from "./cluster.js";
import { Closed } from "./errors.js";
import { type Batch, type FeedPart, feedRequest, follow } from "./feed.js";
import type { Op } from "./generated/quillmark_pb.js";
import { type Change, changes, type Period, pastValue } from "./history.js";
import { accounts, confirmEarly, now, seemsEarly } from "./ledger.js";
import { Node } from "./node.js";
import * as ops from "./ops.js";
import { Pacer } from "./pacer.js";
import { Places, RetryBudget } from "./places.js";
import type { Committed, Entry, Leg, Send, Transacted } from "./requests.js";
import { request, result, runOne, soleResult, transaction } from "./requests.js";
import { type Account, type Hold, placeHold, readAccount, voidHold } from "./rules.js";
import { type SumOf, type Sums, sum } from "./sums.js";
import { findPayment, type Paid, pay, type Transfer } from "./transfer.js";

const PAGE_ENTRIES = 1000;
/** How long the ledger's time is asked for, to see whether a statement is worth waiting for. */
const PRESENT_PATIENCE_MS = 1000;

export interface CallOptions {
  /** How long a request may take, with all its retries. Anything over 55,000 counts as that. */
  timeoutMs?: number;
}

export interface Options {
  /** The time allowed to connect, and to a call that names none. By default it is 5,000. */
  timeoutMs?: number;
  /** What `credentials` has loaded, if the nodes have `--tls`. */
  tls?: ChannelCredentials;
}

/** A connection to a cluster. Make one for each process, and share it. */
export class Client {
  readonly #cluster: Cluster;
  readonly #timeoutMs: number;
  readonly #calls = new Set<Call>();
  readonly #pacer = new Pacer();
  readonly #places = new Places();
  readonly #retries = new RetryBudget();
  #isClosed = false;

  private constructor(cluster: Cluster, timeoutMs: number) {
    this.#cluster = cluster;
    this.#timeoutMs = timeoutMs;
  }

  /**
   * Waits until any of `addresses`, each a `host:port`, answers. The client uses no others, and
   * belongs for good to the cluster that it first reaches.
   */
  static async connect(addresses: readonly string[], options: Options = {}): Promise<Client> {
    const { tls, timeoutMs = 5000 } = check.fields("options", options, ["timeoutMs", "tls"]);
    const allowedMs = check.timeout(timeoutMs);
    const nodes = check.addresses(addresses).map((address) => new Node(address, tls));
    try {
      return new Client(await Cluster.find(nodes, allowedMs), allowedMs);
    } catch (error) {
      for (const node of nodes) node.close();
      throw error;
    }
  }

  /** Calls that are still open end as `Closed`, or as `OutcomeUnknown` if they may have run. */
  close(): void {
    this.#isClosed = true;
    for (const call of this.#calls) call.abandon();
    for (const node of this.#cluster.nodes) node.close();
  }

  /**
   * Moves money, unless the payer has already paid under this `key`.
   *
   * After any error, `OutcomeUnknown` included, it is safe to call again with the same key, from
   * any process and at any later time. A transfer that fails does not use its key up.
   */
  async transfer(transfer: Transfer, options?: CallOptions): Promise<Paid> {
    return pay(this.#sender(options), transfer);
  }

  /**
   * The payer's change for its transfer with this idempotency key, or `null` if it made none. That has
   * the time, the memo, the caller and all the legs. It throws `TooOld` if the key has paid, but that
   * history has expired.
   */
  async payment(payer: Data, key: Data, options?: CallOptions): Promise<Change | null> {
    return findPayment(this.#sender(options), payer, key);
  }

  /**
   * Gives an account rules, which the servers then enforce against every caller. The floor is 0 by
   * default. It is safe to repeat, and needs a certificate that may set rules.
   */
  async openAccount(
    account: Data,
    currency: string,
    options: CallOptions & { floor?: Amount | null } = {},
  ): Promise<void> {
    const { floor, ...rest } = check.fields("options", options, ["floor", "timeoutMs"]);
    await this.transact([{ account, ops: [ops.openAccount(currency, { floor })] }], rest);
  }

  /** It needs the same certificate. */
  async setRules(account: Data, change: ops.RulesChange, options?: CallOptions): Promise<void> {
    await this.transact([{ account, ops: [ops.setRules(change)] }], options);
  }

  /** Its rules, its balance and what is held, or `null` if it has no rules. */
  async account(account: Data, options?: CallOptions): Promise<Account | null> {
    return readAccount(this.#sender(options), account);
  }

  /**
   * Reserves money until a transfer captures it, it is voided, or its lifetime is over.
   * A repeat succeeds, and changes nothing, while that hold is open.
   */
  async hold(hold: Hold, options?: CallOptions): Promise<void> {
    await placeHold(this.#sender(options), hold);
  }

  /** Frees what is left of a hold. It succeeds too if that was voided before or has expired. */
  async void(account: Data, id: Data, options?: CallOptions): Promise<void> {
    await voidHold(this.#sender(options), account, id);
  }

  /** Runs the operations atomically, and at most once however often they must be sent. */
  async execute(
    account: Data,
    operations: readonly Op[],
    options?: CallOptions,
  ): Promise<Committed> {
    const done = await this.#sender(options)(request(account, operations));
    return { ...done, results: done.results.map(result) };
  }

  /**
   * Runs up to 16 legs: all or nothing, and at most once.
   *
   * Put the least busy account first. The legs either write, with no get or scan, or only read.
   */
  async transact(
    legs: readonly Leg[],
    options: CallOptions & { memo?: Data } = {},
  ): Promise<Transacted> {
    const { memo = "", ...rest } = check.fields("options", options, ["memo", "timeoutMs"]);
    const done = await this.#sender(rest)(transaction(legs, memo));
    return { time: done.time, legs: soleResult(done).legs.map((it) => it.results.map(result)) };
  }

  async get(account: Data, key: Data, options?: CallOptions): Promise<Buffer | null> {
    return (await runOne(this.#sender(options), account, ops.get(key))).value;
  }

  /** What the key held at that time. Any accounts that are read at one time show one cut. */
  async getAt(account: Data, key: Data, time: Time, options?: CallOptions): Promise<Buffer | null> {
    return pastValue(this.#sender(options), account, key, time);
  }

  async put(account: Data, key: Data, value: Data, options?: CallOptions): Promise<void> {
    await this.execute(account, [ops.put(key, value)], options);
  }

  /** Returns the sum. */
  async add(
    account: Data,
    key: Data,
    delta: Amount,
    options: CallOptions & { floor?: Amount | null } = {},
  ): Promise<bigint> {
    const { floor, ...rest } = check.fields("options", options, ["floor", "timeoutMs"]);
    const { value } = await runOne(this.#sender(rest), account, ops.add(key, delta, { floor }));
    return BigInt(String(value));
  }

  /** Every key in the range, fetched a page at a time. Each page shows a moment of its own. */
  async *scan(account: Data, range: ops.Range = {}, options?: CallOptions): AsyncGenerator<Entry> {
    const [send, name] = [this.#sender(options), check.data("account", account)];
    const rest = { ...check.fields("a range", range, ["start", "end", "reverse"]) };
    for (;;) {
      const page = await runOne(send, name, ops.scan({ ...rest, limit: PAGE_ENTRIES }));
      const last = page.entries.at(-1);
      if (!last) return;
      if (rest.reverse) rest.end = Buffer.from(last.key);
      else rest.start = Buffer.concat([last.key, Buffer.of(0)]);
      for (const entry of page.entries) yield entry;
      if (!page.more) return;
    }
  }

  /** What each write in the period did to the account, fetched a page at a time. It is final. */
  statement(account: Data, period: Period = {}, options?: CallOptions): AsyncGenerator<Change> {
    return changes(this.#sender(options), account, period);
  }

  /** Has the nodes add up a key at one cut, for each currency. The timeout is for each of its calls. */
  async sum(of: SumOf = {}, options?: CallOptions): Promise<Sums> {
    return sum(this.#asker(options), of);
  }

  /** A ledger time for a cut, which holds every write that has been answered. */
  async now(options?: CallOptions): Promise<bigint> {
    return now(this.#asker(options));
  }

  /** The name of each account that holds a key from the first page to the last, once. */
  accounts(options?: CallOptions): AsyncGenerator<Buffer> {
    return accounts(this.#asker(options));
  }

  /** Every change after a time or a cursor, at least once. It reconnects by itself. */
  follow(start: Time | Uint8Array, part: FeedPart = {}): AsyncGenerator<Batch> {
    return follow(this.#cluster, feedRequest(start, part), this.#timeoutMs, () => this.#isClosed);
  }

  #asker(options: CallOptions = {}): Ask {
    const { timeoutMs = this.#timeoutMs } = check.fields("options", options, ["timeoutMs"]);
    return askAny(this.#cluster, check.timeout(timeoutMs), () => this.#isClosed);
  }

  #sender(options: CallOptions = {}): Send {
    const { timeoutMs = this.#timeoutMs } = check.fields("options", options, ["timeoutMs"]);
    const allowedMs = check.timeout(timeoutMs);
    const send: Send = (request) =>
      new Promise((resolve, reject) => {
        if (this.#isClosed) throw new Closed("the client is closed");
        const call = new Call(this.#cluster, this.#retries, request, allowedMs, (outcome) => {
          this.#calls.delete(call);
          // Later, since a call may end as it starts, and so may each that gets its place.
          queueMicrotask(() => leave());
          if (outcome instanceof Error) reject(outcome);
          else resolve(outcome);
        });
        this.#calls.add(call);
        let hasPlace = false;
        const leave = this.#places.enter(request, () => {
          hasPlace = true;
          this.#pacer.run(() => this.#calls.has(call) && call.send());
        });
        if (!hasPlace) call.expireUnsent(allowedMs * 0.7);
      });
    return (request) => {
      if (!seemsEarly(request, allowedMs)) return send(request);
      const ask = this.#asker({ timeoutMs: Math.min(PRESENT_PATIENCE_MS, allowedMs / 4) });
      return confirmEarly(ask, request, allowedMs).then(() => send(request));
    };
  }
}
