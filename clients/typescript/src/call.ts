// One request, and the copies of it that are sent until one is answered.

import { randomUUID } from "node:crypto";
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import type { Cluster } from "./cluster.js";
import * as errors from "./errors.js";
import { requestForId } from "./fresh-ids.js";
import { ReplySchema, type Request, RequestSchema } from "./generated/quillmark_pb.js";
import type { Node, Refusal } from "./node.js";
import type { RetryBudget } from "./places.js";
import { aborted, buffer, type Done, writes } from "./requests.js";

/** The deadline is this long before the call ends, so that a node's last word can still arrive. */
const GRACE_MS = 250;
/** A node that has replied to nothing for this long may be stopped, so the next is asked too. */
const PATIENCE_MS = 1000;
/** A brief call waits only a third of its time, but at least this long. */
const LEAST_PATIENCE_MS = 250;
const MAX_BYTES = 256 << 10;
export const SHUN_MS = 5000;
const FIRST_PAUSE_MS = 4;
const LONGEST_PAUSE_MS = 250;

/** Every other node would say the same. */
export const FINAL: Partial<Record<Refusal["reason"], typeof errors.QuillmarkError>> = {
  INVALID: errors.Invalid,
  DENIED: errors.Denied,
  TOO_OLD: errors.TooOld,
};

/** All copies have one id and one deadline. So at most one runs, and any answer is that of all. */
export class Call {
  readonly #cluster: Cluster;
  readonly #retries: RetryBudget;
  readonly #request: Request;
  readonly #isWrite: boolean;
  readonly #graceMs: number;
  /** By `performance.now`. */
  readonly #deadline: number;
  readonly #settle: (outcome: Done | Error) => void;
  /** The copies that await an answer, at most one at each node, and what cancels each. */
  readonly #open = new Map<Node, () => void>();
  #bytes: Buffer;
  #timer?: NodeJS.Timeout;
  #patienceMs: number;
  #pauseMs = FIRST_PAUSE_MS;
  #wasLost = false;
  #isOver = false;
  /** Whether the copies are those of a request for the write's id. The write has then not been sent. */
  #isAskingForId: boolean;
  /** The one that best explains why there is no answer. */
  #refusal?: Refusal;

  constructor(
    cluster: Cluster,
    retries: RetryBudget,
    request: Request,
    timeoutMs: number,
    settle: (outcome: Done | Error) => void,
  ) {
    this.#cluster = cluster;
    this.#retries = retries;
    this.#request = request;
    this.#settle = settle;
    this.#isWrite = request.ops.some(writes);
    this.#graceMs = Math.min(GRACE_MS, timeoutMs / 8);
    this.#patienceMs = Math.min(PATIENCE_MS, Math.max(LEAST_PATIENCE_MS, timeoutMs / 3));
    const allowedMs = timeoutMs - this.#graceMs;
    this.#deadline = performance.now() + allowedMs;
    request.deadlineUnixMicros = BigInt(Math.round((Date.now() + allowedMs) * 1000));
    if (this.#isWrite) request.requestId = Buffer.from(randomUUID().replaceAll("-", ""), "hex");
    this.#bytes = encode(request);
    if (this.#bytes.length > MAX_BYTES)
      throw new errors.Invalid("a request may take 256 KiB at most");
    this.#isAskingForId = this.#isWrite && cluster.offers.areExpected();
    if (this.#isAskingForId) this.#bytes = encode(requestForId(request));
  }

  /** Ends it as `Busy` unless it is sent within `ms`. */
  expireUnsent(ms: number): void {
    const why = "this client had more calls than it could send in time: this one was not sent";
    this.#timer = setTimeout(() => this.#fail(errors.Busy, why), ms);
  }

  /** Sends a copy, and sees to it that more follow until the call has ended. */
  send(): void {
    clearTimeout(this.#timer);
    if (this.#timeToSend() <= 0) {
      this.#awaitLastWords();
      return;
    }
    const node = this.#cluster.next((it) => !this.#open.has(it));
    if (!node) {
      this.#sendLater();
      return;
    }
    const asksForId = this.#isAskingForId;
    const cancel = node.call("Ledger/Execute", this.#cluster.name, this.#bytes, (outcome) => {
      if (this.#isOver || asksForId !== this.#isAskingForId) return;
      this.#open.delete(node);
      const read = "reason" in outcome ? outcome : readReply(outcome);
      if (!(read instanceof Error || "results" in read)) this.#refused(node, read);
      else if (asksForId) this.#stopAskingForId();
      else this.#end(read);
      if (!("reason" in outcome)) this.#retries.earn();
    });
    this.#open.set(node, cancel);
    const sentAt = performance.now();
    this.#after(this.#patienceMs, () => this.#check(node, sentAt));
  }

  /** The client has been closed. */
  abandon(): void {
    this.#fail(errors.Closed, "the client is closed");
  }

  /** Goes on to the write, under the id that was offered, or else under its own. */
  #stopAskingForId(freshId?: Buffer): void {
    if (!freshId) this.#cluster.offers.noteNone();
    this.#isAskingForId = false;
    this.#wasLost = false;
    this.#refusal = undefined;
    clearTimeout(this.#timer);
    for (const cancel of this.#open.values()) cancel();
    this.#open.clear();
    this.#bytes = encode({ ...this.#request, requestId: freshId ?? this.#request.requestId });
    this.send();
  }

  #check(node: Node, sentAt: number): void {
    if (node.repliedThrough > sentAt) {
      // Later calls have overtaken it. Perhaps only this node cannot reach the group, or else the group is slow.
      this.#patienceMs *= 2;
      this.send();
      return;
    }
    // While a node replies to earlier calls it is only slow, and further copies would make it slower.
    const left = node.repliedAt + this.#patienceMs - performance.now();
    if (left > 0 && this.#timeToSend() > 0) {
      this.#after(left, () => this.#check(node, sentAt));
      return;
    }
    if (left <= 0) node.shunnedUntil = performance.now() + SHUN_MS;
    this.send();
  }

  /** A refusal speaks only for one copy. */
  #refused(node: Node, refusal: Refusal): void {
    const { reason, message, freshId, isIndirect = false } = refusal;
    this.#cluster.offers.note(refusal);
    if (this.#isAskingForId && freshId) {
      this.#stopAskingForId(freshId);
      return;
    }
    this.#wasLost ||= isIndirect || reason === "OUTCOME_UNKNOWN";
    if (reason === "OUTCOME_UNKNOWN" || reason === "NOT_LEADER" || reason === "OTHER_CLUSTER") {
      node.shunnedUntil = performance.now() + SHUN_MS;
    }
    const saysLittle = reason === "EXPIRED" || reason === "OTHER_CLUSTER";
    if (!saysLittle || !this.#refusal) this.#refusal = refusal;

    const final = FINAL[reason];
    if (this.#mayHaveRun()) {
      this.#sendLater();
    } else if (final) {
      this.#fail(final, message);
    } else if (reason === "EXPIRED" && !freshId && this.#timeToSend() > 0) {
      const advice = "check that this machine's clock is not behind the nodes' clocks";
      this.#fail(errors.NotRun, `the cluster says that the deadline has passed: ${advice}`);
    } else {
      if (reason === "BUSY" && !this.#retries.pay()) this.#pauseMs = LONGEST_PAUSE_MS;
      if (freshId) this.#bytes = encode({ ...this.#request, requestId: freshId });
      this.#sendLater();
    }
  }

  #sendLater(): void {
    this.#after(this.#pauseMs * (0.5 + Math.random() / 2), () => this.send());
    this.#pauseMs = Math.min(this.#pauseMs * 2, LONGEST_PAUSE_MS);
  }

  /** Or sooner, when the time for sending is over. */
  #after(ms: number, then: () => void): void {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(then, Math.max(0, Math.min(ms, this.#timeToSend())));
  }

  /** A copy that left just before the deadline would only put the outcome in doubt. */
  #timeToSend(): number {
    return this.#deadline - this.#graceMs - performance.now();
  }

  #awaitLastWords(): void {
    const left = this.#deadline + this.#graceMs - performance.now();
    if (this.#open.size && left > 0) this.#timer = setTimeout(() => this.#giveUp(), left);
    else this.#giveUp();
  }

  #giveUp(): void {
    const { reason, message } = this.#refusal ?? {};
    if (reason === "BUSY") {
      this.#fail(errors.Busy, `the group or its node was too busy to answer in time: ${message}`);
    } else if (reason === "OTHER_CLUSTER" && !this.#open.size) {
      this.#fail(errors.OtherCluster, "only another cluster answers at this client's addresses");
    } else {
      const down = this.#cluster.nodes.filter((it) => !it.isConnected()).map((it) => it.address);
      const clues = [message, down.length && `no connection to ${down.join(", ")}`];
      this.#fail(errors.NotRun, ["no answer in time", ...clues.filter(Boolean)].join("; "));
    }
  }

  #mayHaveRun(): boolean {
    return this.#isWrite && !this.#isAskingForId && (this.#wasLost || this.#open.size > 0);
  }

  #fail(kind: typeof errors.QuillmarkError, why: string): void {
    if (this.#mayHaveRun()) this.#end(new errors.OutcomeUnknown(`the write may have run: ${why}`));
    else this.#end(new kind(why));
  }

  #end(outcome: Done | Error): void {
    this.#isOver = true;
    clearTimeout(this.#timer);
    for (const cancel of this.#open.values()) cancel();
    this.#settle(outcome);
  }
}

function encode(request: Request): Buffer {
  return buffer(toBinary(RequestSchema, request));
}

function readReply(bytes: Buffer): Done | errors.Aborted | Refusal {
  try {
    const { outcome, time, version } = fromBinary(ReplySchema, bytes);
    if (outcome.case === "done") return { time, version, results: outcome.value.results };
    if (outcome.case === "aborted") return aborted(outcome.value);
    return { reason: "OUTCOME_UNKNOWN", message: "a reply has no answer" };
  } catch (error) {
    return { reason: "OUTCOME_UNKNOWN", message: `a reply is malformed: ${error}` };
  }
}
