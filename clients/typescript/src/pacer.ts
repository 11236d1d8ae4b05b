const JOBS_PER_TURN = 64;

/**
 * Spreads a burst of calls over turns of the event loop, in order.
 *
 * Sending thousands in one turn takes seconds, in which no reply is read. Every node would then
 * seem to have stopped, and be sent further copies.
 */
export class Pacer {
  readonly #waiting: (() => unknown)[] = [];
  #room = JOBS_PER_TURN;

  run(job: () => unknown): void {
    if (this.#room === 0) {
      this.#waiting.push(job);
      return;
    }
    if (this.#room-- === JOBS_PER_TURN) setImmediate(() => this.#nextTurn());
    job();
  }

  #nextTurn(): void {
    this.#room = JOBS_PER_TURN;
    for (const job of this.#waiting.splice(0, JOBS_PER_TURN)) this.run(job);
  }
}
