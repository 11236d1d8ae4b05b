// Ends handshakes that get no answer. grpc-js gives them no time limit, and does not end them even
// when their channel is closed.

import { type ChannelOptions, experimental } from "@grpc/grpc-js";

/** Like `dns`, for a channel that has the `options` of its `Handshakes`. */
export const SCHEME = "quillmark";
const SIGNAL_OPTION = "quillmark.signal";
const LIMIT_MS = 10_000;

/** Those of one channel. */
export class Handshakes {
  readonly options: ChannelOptions = { [SIGNAL_OPTION]: () => this.#newSignal() };
  /** A signal keeps its socket even once that is closed, so only the socket may keep the signal. */
  readonly #sockets = new Set<WeakRef<AbortController>>();
  readonly #keptBySignal = new WeakMap<AbortSignal, AbortController>();
  readonly #freed = new FinalizationRegistry<WeakRef<AbortController>>((it) => {
    this.#sockets.delete(it);
  });
  /** Since when the channel has been found without a connection, by `performance.now`. */
  #since?: number;

  /** If it has had none for too long, the channel is made to begin again. */
  note(isConnected: boolean): void {
    if (isConnected) this.#since = undefined;
    else if (this.#since === undefined) this.#since = performance.now();
    else if (performance.now() - this.#since > LIMIT_MS) this.end();
  }

  /** Destroys every socket that the channel has opened so far. */
  end(): void {
    for (const socket of this.#sockets) socket.deref()?.abort();
    this.#sockets.clear();
    this.#since = undefined;
  }

  #newSignal(): AbortSignal {
    const controller = new AbortController();
    const weak = new WeakRef(controller);
    this.#sockets.add(weak);
    this.#keptBySignal.set(controller.signal, controller);
    this.#freed.register(controller, weak);
    return controller.signal;
  }
}

/** grpc-js gives each address to `net.connect` as its options, and those may have a `signal`. */
class Resolver implements experimental.Resolver {
  readonly #dns: experimental.Resolver;

  constructor(
    target: experimental.GrpcUri,
    listener: experimental.ResolverListener,
    options: ChannelOptions,
  ) {
    const withSignal = ({ addresses }: experimental.Endpoint) => ({
      addresses: addresses.map((address) => ({
        ...address,
        get signal(): AbortSignal {
          return options[SIGNAL_OPTION]();
        },
      })),
    });
    const pass: experimental.ResolverListener = (found, ...rest) =>
      listener(found.ok ? { ok: true, value: found.value.map(withSignal) } : found, ...rest);
    this.#dns = experimental.createResolver({ ...target, scheme: "dns" }, pass, options);
  }

  static getDefaultAuthority(target: experimental.GrpcUri): string {
    return target.path;
  }

  updateResolution(): void {
    this.#dns.updateResolution();
  }

  destroy(): void {
    this.#dns.destroy();
  }
}

experimental.registerResolver(SCHEME, Resolver);
