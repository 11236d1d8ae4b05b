// A client for Quillmark that retries across nodes, and runs each write at most once.

export { type Amount, type Data, ledgerTime, type Time } from "./arguments.js";
export { type CallOptions, Client, type Options } from "./client.js";
export * from "./errors.js";
export type { Batch, FeedPart } from "./feed.js";
export type { Op } from "./generated/quillmark_pb.js";
export type { Change, ChangedLeg, KeyChange, Period } from "./history.js";
export type { Range, RulesChange, State } from "./ops.js";
export * as ops from "./ops.js";
export type { Committed, Entry, Leg, Result, Transacted } from "./requests.js";
export type { Account, Hold } from "./rules.js";
export type { CurrencySum, SumOf, Sums } from "./sums.js";
export { credentials } from "./tls.js";
export type { Fee, Paid, Return, Transfer } from "./transfer.js";
