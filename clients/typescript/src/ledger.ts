// What any node can tell of the whole ledger.

import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import type { Ask } from "./any-node.js";
import { ledgerTime } from "./arguments.js";
import { NotYet } from "./errors.js";
import * as wire from "./generated/quillmark_pb.js";
import { buffer } from "./requests.js";

export async function now(ask: Ask): Promise<bigint> {
  return fromBinary(wire.NowReplySchema, await ask("Changes/Now", Uint8Array.of())).time;
}

export async function* accounts(ask: Ask): AsyncGenerator<Buffer> {
  const request = create(wire.ListAccountsRequestSchema);
  do {
    const reply = await ask("Accounts/List", toBinary(wire.ListAccountsRequestSchema, request));
    const page = fromBinary(wire.ListAccountsReplySchema, reply);
    for (const name of page.accounts) yield buffer(name);
    request.pageToken = page.nextPageToken;
  } while (request.pageToken.length);
}

/** Whether `request` is a statement of a time that, by this machine's clock, is over `waitMs` away. */
export function seemsEarly(request: wire.Request, waitMs: number): boolean {
  return times(request).some((it) => it > ledgerTime(new Date(Date.now() + waitMs)));
}

/** Throws if the ledger's time bears that out, since this machine's clock may be behind it. */
export async function confirmEarly(ask: Ask, request: wire.Request, waitMs: number): Promise<void> {
  const present = await now(ask).catch(() => undefined);
  if (present !== undefined && times(request).some((it) => it - present > waitMs * 1e6)) {
    throw new NotYet("that time is still in the future");
  }
}

function times({ ops: [op] }: wire.Request): bigint[] {
  return op?.kind.case === "statement" ? [op.kind.value.after, op.kind.value.through] : [];
}
