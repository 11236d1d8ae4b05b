// Getting a write's fresh id before any copy of it is sent.
//
// Behind a proxy, a write may not take the one that it is offered, since a hidden copy may have run.
// So after such an offer, a request that cannot write goes ahead of each write, and is offered one in its place.

import { randomBytes } from "node:crypto";
import type { Request } from "./generated/quillmark_pb.js";
import type { Refusal } from "./node.js";
import * as ops from "./ops.js";

const KEY = "quillmark/fresh-id";
/** Only some groups may offer ids, so one that does not proves little until this long after the last offer. */
const LULL_MS = 60_000;

/** When an indirect refusal last offered an id, unless that is over. */
export class Offers {
  #last?: number;

  areExpected(): boolean {
    return this.#last !== undefined;
  }

  note({ isIndirect, freshId }: Refusal): void {
    if (isIndirect && freshId) this.#last = performance.now();
  }

  /** A request for an id has been offered none. */
  noteNone(): void {
    if (performance.now() - (this.#last ?? 0) > LULL_MS) this.#last = undefined;
  }
}

/** It has the group and deadline of `write`, and counts as a write, but always aborts. */
export function requestForId(write: Request): Request {
  const never = [ops.expect(KEY, null), ops.expect(KEY, "0"), ops.delete(KEY)];
  return { ...write, ops: never, requestId: randomBytes(16) };
}
