// What keeps a client from overloading itself or the cluster: a bound on open calls, and a retry budget.

import type { Request } from "./generated/quillmark_pb.js";

const OPEN_CALLS = 2048;
const OPEN_CALLS_PER_ACCOUNT = 512;
/** After this a call counts only against its account, so that a stuck group holds up no other. */
const STUCK_MS = 1000;
/** A prompt retry costs this many calls that were answered, and so many can be saved up. */
const RETRY_PRICE = 5;
const SAVED_RETRIES = 256;

/** A semaphore. */
class Line {
  /** How many calls name its account. */
  calls = 0;
  readonly #waiting = new Set<() => void>();
  /** It sees what is added later, provided that it never runs out. A new one would pass over every gap. */
  readonly #turns = this.#waiting.values();
  #free: number;

  constructor(places: number) {
    this.#free = places;
  }

  /** Calls `start` once there is a place. What it returns gives up the place, or the wait for it. */
  enter(start: () => void): () => void {
    if (this.#free > 0) {
      this.#free--;
      start();
    } else {
      this.#waiting.add(start);
    }
    let hasLeft = false;
    return () => {
      if (!hasLeft && !this.#waiting.delete(start)) this.#passOn();
      hasLeft = true;
    };
  }

  #passOn(): void {
    const next = this.#waiting.size ? this.#turns.next().value : undefined;
    if (next && this.#waiting.delete(next)) next();
    else this.#free++;
  }
}

/**
 * Calls beyond the bounds wait here, unsent, which costs the cluster nothing.
 *
 * A call first waits among those of its busiest account, so no account can take all the places.
 */
export class Places {
  readonly #shared = new Line(OPEN_CALLS);
  /** Only those that some call names. */
  readonly #accounts = new Map<string, Line>();

  /** Calls `start` once there is a place. What it returns must be called once, when the call has ended. */
  enter(request: Request, start: () => void): () => void {
    const kind = request.ops[0]?.kind;
    const legs = kind?.case === "transact" && kind.value.legs.length ? kind.value.legs : [request];
    const names = legs.map((it) => Buffer.from(it.account).toString("latin1"));
    const lines = names.map((it) => this.#join(it));
    let leaveShared = () => {};
    let stuck: NodeJS.Timeout | undefined;
    const busiest = lines.reduce((most, it) => (it.calls > most.calls ? it : most));
    const leaveOwn = busiest.enter(() => {
      leaveShared = this.#shared.enter(() => {
        stuck = setTimeout(() => leaveShared(), STUCK_MS);
        start();
      });
    });
    return () => {
      clearTimeout(stuck);
      leaveShared();
      leaveOwn();
      for (const name of names) this.#leave(name);
    };
  }

  #join(name: string): Line {
    const line = this.#accounts.get(name) ?? new Line(OPEN_CALLS_PER_ACCOUNT);
    this.#accounts.set(name, line);
    line.calls++;
    return line;
  }

  #leave(name: string): void {
    const line = this.#accounts.get(name);
    if (line && --line.calls === 0) this.#accounts.delete(name);
  }
}

/** Answers earn prompt retries after `BUSY`. Without them a call still retries, but seldom. */
export class RetryBudget {
  #credit = SAVED_RETRIES * RETRY_PRICE;

  earn(): void {
    this.#credit = Math.min(this.#credit + 1, SAVED_RETRIES * RETRY_PRICE);
  }

  pay(): boolean {
    if (this.#credit < RETRY_PRICE) return false;
    this.#credit -= RETRY_PRICE;
    return true;
  }
}
