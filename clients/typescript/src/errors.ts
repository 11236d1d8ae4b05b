/** How a call can end without being committed. Only {@link OutcomeUnknown} may have had an effect. */
export class QuillmarkError extends Error {
  override name = this.constructor.name;
}

export type AbortReason =
  | "MISMATCH"
  | "BELOW_FLOOR"
  | "NOT_A_NUMBER"
  | "OVERFLOW"
  | "NO_RULES"
  | "WRONG_CURRENCY"
  | "NO_DEBITS"
  | "FROZEN"
  | "CLOSED"
  | "HAS_RULES"
  | "NOT_EMPTY"
  | "NO_HOLD"
  | "HOLD_EXISTS"
  | "HOLD_ENDED"
  | "HOLD_EXPIRED"
  | "EXCEEDS_HOLD";

type Failure = Pick<Aborted, "reason" | "leg" | "op" | "current">;

/**
 * Operation `op` of leg `leg` found `current` under its key, so the request changed nothing.
 * If an account's rules or one of its holds declined it, `current` is their record.
 */
export class Aborted extends QuillmarkError {
  readonly reason: AbortReason;
  readonly leg: number;
  readonly op: number;
  readonly current: Buffer | null;

  constructor({ reason, leg, op, current }: Failure, message?: string) {
    super(message ?? `operation ${op} of leg ${leg} aborted the request: ${reason}`);
    this.reason = reason;
    this.leg = leg;
    this.op = op;
    this.current = current;
  }
}

/** It would have left its payer, who has `balance`, less than the floor beside what is held. */
export class InsufficientFunds extends Aborted {
  readonly balance: bigint;

  constructor(failure: Failure) {
    const balance = BigInt(failure.current?.toString() ?? 0);
    super(failure, `the payer has ${balance}, and would be left below the floor`);
    this.balance = balance;
  }
}

/** The payer has used this idempotency key for another transfer, which `current` describes. */
export class KeyReused extends Aborted {
  constructor(current: Buffer) {
    const message = `the idempotency key belongs to another transfer: ${current}`;
    super({ reason: "MISMATCH", leg: 0, op: 0, current }, message);
  }
}

/** The time ran out, and the request has had no effect and never will. It may be made again. */
export class NotRun extends QuillmarkError {}

/** It was not run because its group or its node is overloaded. */
export class Busy extends NotRun {}

/** A statement, or a past value, was asked for a time that has not come. */
export class NotYet extends NotRun {}

/** Another cluster answers at this client's addresses, as after a restore. */
export class OtherCluster extends NotRun {}

/** History is no longer kept as far back as was asked. */
export class TooOld extends QuillmarkError {}

/** The feed's cursor is another cluster's, or an operator has changed the ledger's past. */
export class CursorVoid extends QuillmarkError {}

/** It was not run, because the client was closed. */
export class Closed extends QuillmarkError {}

/** The write may have run, or may yet. Repeat it only if it is a transfer, or a condition guards it. */
export class OutcomeUnknown extends QuillmarkError {}

/** The request breaks a limit, and would be refused again. */
export class Invalid extends QuillmarkError {}

/** This certificate does not allow the request. */
export class Denied extends QuillmarkError {}
