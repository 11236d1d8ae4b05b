// The change feed, from whichever node answers.

import { setTimeout as sleep } from "node:timers/promises";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { status } from "@grpc/grpc-js";
import { fields, ledgerTime, type Time } from "./arguments.js";
import { SHUN_MS } from "./call.js";
import type { Cluster } from "./cluster.js";
import * as errors from "./errors.js";
import * as wire from "./generated/quillmark_pb.js";
import { type Change, change, EARLIEST } from "./history.js";
import { type Node, StreamFailure } from "./node.js";
import { buffer } from "./requests.js";

/** A node sends a batch every second. */
const SILENCE_MS = 3000;
const PAUSE_MS = 50;
const SUPPLANTED =
  "only another cluster answers at these addresses, as after a restore; " +
  "reconcile, and begin again with a new client and no cursor";
/** Every other node would say the same. */
const FINAL: Partial<Record<status, typeof errors.QuillmarkError>> = {
  [status.OUT_OF_RANGE]: errors.TooOld,
  [status.FAILED_PRECONDITION]: errors.CursorVoid,
  [status.INVALID_ARGUMENT]: errors.Invalid,
  [status.PERMISSION_DENIED]: errors.Denied,
};

/** Which part of the feed to follow. */
export interface FeedPart {
  /** The feed ends once every change up to this time has come. */
  through?: Time;
  /** With `[i, n]`, only the ith of n equal shares of the accounts. Share 0 is share n. */
  share?: readonly [number, number];
}

/** Some changes, or none. A change may come again, and each account's come in order. */
export interface Batch {
  changes: Change[];
  /** Every change up to this time has now come. */
  watermark: bigint;
  /** Store it once the changes are dealt with. */
  cursor: Buffer;
}

export function feedRequest(start: Time | Uint8Array, part: FeedPart): wire.FollowRequest {
  const { through, share = [1, 1] } = fields("a feed", part, ["through", "share"]);
  const [place, count] = share;
  if (!share.every(Number.isSafeInteger) || count < 1 || place < 0 || place > count) {
    throw new RangeError(`there is no share ${place} of ${count}`);
  }
  const firstOf = (it: number) => ((BigInt(it) << 64n) + BigInt(count - 1)) / BigInt(count);
  return create(wire.FollowRequestSchema, {
    start:
      start instanceof Uint8Array
        ? { case: "cursor", value: start }
        : { case: "after", value: ledgerTime(start) },
    firstHash: firstOf((place || count) - 1),
    lastHash: firstOf(place || count) - 1n,
    through: through === undefined ? 0n : ledgerTime(through) || EARLIEST,
  });
}

/** Goes on at another node whenever a stream breaks, until none has got further for `timeoutMs`. */
export async function* follow(
  cluster: Cluster,
  request: wire.FollowRequest,
  timeoutMs: number,
  isClosed: () => boolean,
): AsyncGenerator<Batch> {
  // A node that is cut off still sends some batches, so a search lasts until the watermark rises.
  let search: { end: number; tried: Set<Node>; hasMetMember: boolean } | undefined;
  let [watermark, silenceMs, why] = [-1n, SILENCE_MS, "none is connected"];
  let hasMetStranger = false;
  for (;;) {
    if (isClosed()) throw new errors.Closed("the client is closed");
    search ??= { end: performance.now() + timeoutMs, tried: new Set(), hasMetMember: false };
    const { tried } = search;
    const node = cluster.next((it) => !tried.has(it));
    if (!node) {
      const isLate = performance.now() > search.end;
      if (hasMetStranger && !search.hasMetMember && (isLate || tried.size === cluster.nodes.length))
        throw new errors.CursorVoid(SUPPLANTED);
      if (isLate) throw new errors.NotRun(`no node gives the feed: ${why}`);
      tried.clear();
      await sleep(PAUSE_MS);
      continue;
    }
    try {
      const asked = buffer(toBinary(wire.FollowRequestSchema, request));
      for await (const message of node.stream("Changes/Follow", cluster.name, asked, silenceMs)) {
        const batch = fromBinary(wire.ChangeBatchSchema, message);
        if (batch.watermark > watermark) [search, hasMetStranger] = [undefined, false];
        watermark = batch.watermark;
        request.start = { case: "cursor", value: batch.cursor };
        const cursor = Buffer.from(batch.cursor);
        yield { changes: batch.changes.map(change), watermark, cursor };
        if (request.through !== 0n && request.through <= watermark) return;
      }
    } catch (failure) {
      if (!(failure instanceof StreamFailure)) throw failure;
      const final = failure.isFromStranger ? undefined : FINAL[failure.code];
      if (final) throw new final(failure.message);
      // Over a slow link, one batch may take longer than that.
      if (failure.code === status.DEADLINE_EXCEEDED)
        silenceMs = Math.min(2 * silenceMs, timeoutMs + SILENCE_MS);
      search ??= { end: performance.now() + timeoutMs, tried: new Set(), hasMetMember: false };
      search.hasMetMember ||= !failure.isFromStranger;
      hasMetStranger ||= failure.isFromStranger;
      why = failure.message;
    }
    search?.tried.add(node);
    node.shunnedUntil = performance.now() + SHUN_MS;
  }
}
