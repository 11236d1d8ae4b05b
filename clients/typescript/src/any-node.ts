// Calls that change nothing, and that any node can answer.

import { setTimeout as sleep } from "node:timers/promises";
import { FINAL, SHUN_MS } from "./call.js";
import type { Cluster } from "./cluster.js";
import { Closed, NotRun } from "./errors.js";
import type { Node, Refusal } from "./node.js";
import { buffer } from "./requests.js";

const PAUSE_MS = 100;

/** Makes one such call, to a method such as `Accounts/Sum`. */
export type Ask = (method: string, request: Uint8Array) => Promise<Buffer>;

/** Asks one node after another. A further one is asked too after each quarter of the time. */
export function askAny(cluster: Cluster, timeoutMs: number, isClosed: () => boolean): Ask {
  return async (method, request) => {
    const open = new Map<Node, () => void>();
    const outcomes: (Buffer | Refusal)[] = [];
    const end = performance.now() + timeoutMs;
    let [nextAt, why, wake] = [0, "", () => {}];
    const call = (node: Node) =>
      node.call(method, cluster.name, buffer(request), (outcome) => {
        open.delete(node);
        outcomes.push(outcome);
        wake();
      });
    try {
      while (performance.now() < end) {
        if (isClosed()) throw new Closed("the client is closed");
        const node = performance.now() >= nextAt && cluster.next((it) => !open.has(it));
        if (node) {
          for (const silent of open.keys()) silent.shunnedUntil = performance.now() + SHUN_MS;
          open.set(node, call(node));
          nextAt = performance.now() + timeoutMs / 4;
        }
        await Promise.race([sleep(PAUSE_MS), new Promise<void>((resolve) => (wake = resolve))]);
        for (const outcome of outcomes.splice(0)) {
          if (!("reason" in outcome)) return outcome;
          const final = FINAL[outcome.reason];
          if (final) throw new final(outcome.message);
          [nextAt, why] = [performance.now() + PAUSE_MS / 2, `; ${outcome.message}`];
        }
      }
    } finally {
      for (const cancel of open.values()) cancel();
    }
    throw new NotRun(`no node answered ${method} in ${timeoutMs} ms${why}`);
  };
}
