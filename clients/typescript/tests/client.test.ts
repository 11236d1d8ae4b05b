// What only JavaScript can get wrong. The conformance test has the rest.

import assert from "node:assert/strict";
import { subscribe, unsubscribe } from "node:diagnostics_channel";
import { once } from "node:events";
import { createServer, type ServerHttp2Stream } from "node:http2";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { Client, Closed, ledgerTime, OutcomeUnknown, ops } from "quillmark";

const PAYMENT = { key: "k", payer: "alice", payee: "shop", amount: 1 };

/** Connects to a node that gives an empty map, and answers nothing else. */
async function connect(context: TestContext) {
  const requests: ServerHttp2Stream[] = [];
  const node = createServer().on("stream", (stream, headers) => {
    stream.on("error", () => {});
    if (headers[":path"]?.endsWith("/GetMap")) {
      stream.resume().respond({ "content-type": "application/grpc" }, { waitForTrailers: true });
      stream
        .on("wantTrailers", () => stream.sendTrailers({ "grpc-status": 0 }))
        .end(Buffer.alloc(5));
    } else {
      requests.push(stream);
      node.emit("execute", stream);
    }
  });
  await once(node.listen(0, "127.0.0.1"), "listening");
  const address = `localhost:${(node.address() as AddressInfo).port}`;
  const client = await Client.connect([address], { timeoutMs: 50_000 });
  context.after(() => [client.close(), node.close()]);
  return { client, node, requests };
}

test("a number that may have been rounded is refused", () => {
  for (const wrong of [2 ** 53, -(2 ** 53), 0.1, Number.NaN, 1 / 0, 2n ** 63n, -(2n ** 63n) - 1n]) {
    assert.throws(() => ops.add("n", wrong), RangeError);
    assert.throws(() => ops.add("n", 1, { floor: wrong }), RangeError);
  }
  assert.deepEqual(ops.add("n", 2 ** 53 - 1), ops.add("n", 2n ** 53n - 1n));
  assert.equal(ledgerTime(new Date(1_800_000_000_001)), 1_800_000_000_001_000_000n);
  assert.throws(() => ledgerTime(Date.now() as never), TypeError);
  assert.throws(() => ledgerTime(new Date(-1)), RangeError);
  assert.throws(() => ledgerTime(new Date("never")), RangeError);
});

test("an argument that types would have caught is refused before anything is sent", async (context) => {
  const { client, requests } = await connect(context);
  for (const mistake of [
    { amount: "1" },
    { amount: undefined },
    { key: 17 },
    { payee: null },
    { fee: [{ account: "fees", amount: 1 }] },
    { fees: { fees: 1 } },
    { fees: [["fees", 1]] },
    { also: [{ account: "shop", ops: [{ put: { key: "k" } }] }] },
  ]) {
    await assert.rejects(client.transfer({ ...PAYMENT, ...mistake } as never), TypeError);
  }
  await assert.rejects(client.transfer(PAYMENT, { floor: 5 } as never), TypeError);
  await assert.rejects(client.add("alice", "n", -1, 0 as never), TypeError);
  await assert.rejects(client.transfer({ ...PAYMENT, payee: "💶".slice(0, 1) }), RangeError);
  await assert.rejects(client.transfer(PAYMENT, { timeoutMs: Number.NaN }), RangeError);
  assert.throws(() => ops.expect("k", undefined as never), TypeError);
  assert.equal(requests.length, 0);
});

test("bytes are copied when an operation is made", async (context) => {
  const { client, node } = await connect(context);
  const value = Buffer.from("before");
  const put = ops.put("k", value);
  value.write("after!");
  client.execute("alice", [put]).catch(() => {});
  const [request] = await once(node, "execute");
  assert.ok((await buffer(request)).includes("before"));
});

test("closing ends open calls, and says which may have run", async (context) => {
  const { client, node } = await connect(context);
  const write = assert.rejects(client.transfer(PAYMENT), OutcomeUnknown);
  await once(node, "execute");
  const read = assert.rejects(client.get("alice", "k"), Closed);
  client.close();
  await Promise.all([write, read, assert.rejects(client.transfer(PAYMENT), Closed)]);
});

test("a burst of calls is not all sent in one turn", async (context) => {
  const { client } = await connect(context);
  const calls = Array.from({ length: 1000 }, () => client.put("alice", "k", "v").catch((it) => it));
  client.close();
  const errors = await Promise.all(calls);
  assert.ok(errors[0] instanceof OutcomeUnknown && errors.at(-1) instanceof Closed);
});

test("a lost socket is freed", async (context) => {
  setFlagsFromString("--expose-gc");
  const collect = runInNewContext("gc");
  const { client, node } = await connect(context);
  const made: WeakRef<object>[] = [];
  const note = (it: unknown) => made.push(new WeakRef((it as { socket: object }).socket));
  subscribe("net.client.socket", note);
  context.after(() => unsubscribe("net.client.socket", note));
  client.get("alice", "k").catch(() => {});
  while (made.length < 8) {
    const [request] = await once(node, "execute");
    request.session.destroy();
  }
  const kept = () => made.filter((it) => it.deref()).length;
  for (let round = 0; round < 100 && kept() > 3; round++) {
    await setTimeout(10);
    collect();
  }
  assert.ok(kept() <= 3, `${kept()} sockets are kept`);
});

test("calls beyond one account's bound wait unsent, and hold up no other account", async (context) => {
  const { client, node, requests } = await connect(context);
  const put = (account: string) => client.put(account, "k", "v").catch((error) => error);
  const calls = [...Array.from({ length: 600 }, () => put("merchant")), put("alice")];
  while (requests.length < 513) await once(node, "execute");
  client.close();
  const wereSent = (await Promise.all(calls)).map((it) => it instanceof OutcomeUnknown);
  assert.deepEqual(wereSent, [...Array(512).fill(true), ...Array(88).fill(false), true]);
});
