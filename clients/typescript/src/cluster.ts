// The nodes that a client was given, and which of them to ask next.

import { setTimeout as sleep } from "node:timers/promises";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { NotRun, OtherCluster } from "./errors.js";
import { Offers } from "./fresh-ids.js";
import { ClusterMapSchema, GetMapRequestSchema } from "./generated/quillmark_pb.js";
import type { Node } from "./node.js";
import { buffer } from "./requests.js";

/** How long the other nodes are awaited after one has answered, to see whether they all agree. */
const SECOND_OPINIONS_MS = 250;
const ROUND_MS = 10;
const GREETING = toBinary(GetMapRequestSchema, create(GetMapRequestSchema, { maxSpans: 1 }));

export class Cluster {
  readonly name: string;
  readonly nodes: readonly Node[];
  readonly offers = new Offers();
  #turn: number;

  private constructor(name: string, nodes: readonly Node[]) {
    this.name = name;
    this.nodes = nodes;
    this.#turn = Math.floor(Math.random() * nodes.length);
  }

  /** Asks the nodes which cluster they belong to. It is an error if they are of several. */
  static async find(nodes: readonly Node[], timeoutMs: number): Promise<Cluster> {
    const names = new Map<Node, string>();
    const problems = new Map<Node, string>();
    const open = new Map<Node, () => void>();
    const greet = (node: Node) =>
      node.call("Cluster/GetMap", "", buffer(GREETING), (outcome) => {
        open.delete(node);
        try {
          if ("reason" in outcome) problems.set(node, outcome.message);
          else names.set(node, fromBinary(ClusterMapSchema, outcome).cluster);
        } catch (error) {
          problems.set(node, String(error));
        }
      });
    let end = performance.now() + timeoutMs;
    while (performance.now() < end && (open.size || !names.size)) {
      if (names.size) end = Math.min(end, performance.now() + SECOND_OPINIONS_MS);
      else for (const node of nodes) open.set(node, open.get(node) ?? greet(node));
      // Asking is what ends a handshake that gets no answer.
      for (const node of open.keys()) node.isConnected();
      await sleep(ROUND_MS);
    }
    for (const cancel of open.values()) cancel();

    const [name, another] = new Set(names.values());
    if (another !== undefined) {
      const which = [...names].map(([node, name]) => `${node.address} is in ${name}`);
      throw new OtherCluster(`the addresses are of different clusters: ${which.join(", ")}`);
    }
    if (name !== undefined) return new Cluster(name, nodes);
    const why = nodes.map((it) => `${it.address}: ${problems.get(it) ?? "no answer"}`);
    throw new NotRun(`no node answered in ${timeoutMs} ms: ${why.join("; ")}`);
  }

  /** The connected nodes take turns. If all are shunned, it is the one that has been so longest. */
  next(isWanted: (node: Node) => boolean): Node | undefined {
    const now = performance.now();
    const usable = this.nodes.filter((node) => node.isConnected() && isWanted(node));
    const sound = usable.filter((node) => node.shunnedUntil <= now);
    if (sound.length) return sound[this.#turn++ % sound.length];
    return usable.sort((a, b) => a.shunnedUntil - b.shunnedUntil)[0];
  }
}
