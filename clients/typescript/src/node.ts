// Calls to one address.

import * as grpc from "@grpc/grpc-js";
import { Handshakes, SCHEME } from "./handshakes.js";
import { SERVER_NAME } from "./tls.js";

const CLUSTER_HEADER = "quillmark-cluster";
const REFUSAL_TRAILER = "quillmark-refusal";
const FRESH_ID_TRAILER = "quillmark-fresh-id-bin";
const INDIRECT_TRAILER = "quillmark-indirect";
/**
 * A node that finds this among a connection's HTTP/2 settings knows that no proxy is between. The
 * window is the only setting that grpc-js lets us choose, and it never grows, so it is the wide mark.
 */
const DIRECT_MARK = 7_101_100;
/** The refusals after which a copy has had no effect. */
const REASONS = ["BUSY", "EXPIRED", "NOT_LEADER", "INVALID", "DENIED", "TOO_OLD"] as const;

const CHANNEL: grpc.ChannelOptions = {
  // `http_proxy` and its like are meant for the web.
  "grpc.enable_http_proxy": 0,
  "grpc.enable_retries": 0,
  "grpc-node.flow_control_window": DIRECT_MARK,
  "grpc.enable_channelz": 0,
  "grpc.service_config_disable_resolution": 1,
  // Otherwise a new channel would inherit an old one's back-off.
  "grpc.use_local_subchannel_pool": 1,
  "grpc.initial_reconnect_backoff_ms": 50,
  "grpc.max_reconnect_backoff_ms": 500,
  "grpc.dns_min_time_between_resolutions_ms": 1000,
  "grpc.keepalive_time_ms": 10_000,
  "grpc.keepalive_timeout_ms": 10_000,
};

/** A call that brought no reply. */
export interface Refusal {
  reason: (typeof REASONS)[number] | "OTHER_CLUSTER" | "OUTCOME_UNKNOWN";
  message: string;
  freshId?: Buffer;
  /** A proxy may have made another copy, which may have run. */
  isIndirect?: boolean;
}

/** How a stream has ended early. */
export class StreamFailure extends Error {
  constructor(
    readonly code: grpc.status,
    message: string,
    readonly isFromStranger = false,
  ) {
    super(message);
  }
}

export class Node {
  readonly address: string;
  /** When it last gave a reply, by `performance.now`. */
  repliedAt = Number.NEGATIVE_INFINITY;
  /** When the latest call that it has replied to was made. */
  repliedThrough = Number.NEGATIVE_INFINITY;
  /** Until then it is asked only if no other can be. */
  shunnedUntil = 0;
  readonly #client: grpc.Client;
  readonly #handshakes = new Handshakes();

  constructor(address: string, tls?: grpc.ChannelCredentials) {
    this.address = address;
    const options = { ...CHANNEL, ...this.#handshakes.options };
    if (tls) options["grpc.ssl_target_name_override"] = SERVER_NAME;
    const credentials = tls ?? grpc.credentials.createInsecure();
    this.#client = new grpc.Client(`${SCHEME}:${address}`, credentials, options);
  }

  /** Whether it has a connection. If not, it begins to make one. */
  isConnected(): boolean {
    const state = this.#client.getChannel().getConnectivityState(true);
    const isConnected = state === grpc.connectivityState.READY;
    this.#handshakes.note(isConnected);
    return isConnected;
  }

  /**
   * A node of another cluster than `cluster` refuses the call. An empty name suits any.
   * Returns what cancels it.
   */
  call(
    method: string,
    cluster: string,
    request: Buffer,
    ended: (outcome: Buffer | Refusal) => void,
  ): () => void {
    const headers = new grpc.Metadata();
    if (cluster) headers.set(CLUSTER_HEADER, cluster);
    const sentAt = performance.now();
    const finish = (error: grpc.ServiceError | null, reply?: Buffer) => {
      if (!error) {
        this.repliedAt = performance.now();
        this.repliedThrough = Math.max(this.repliedThrough, sentAt);
      }
      ended(error ? refusal(error) : (reply ?? Buffer.of()));
    };
    const path = `/quillmark.v1.${method}`;
    const call = this.#client.makeUnaryRequest(path, same, same, request, headers, finish);
    return () => call.cancel();
  }

  /** The messages of a call. It fails as `DEADLINE_EXCEEDED` if one is awaited for over `silenceMs`. */
  async *stream(
    method: string,
    cluster: string,
    request: Buffer,
    silenceMs: number,
  ): AsyncGenerator<Buffer> {
    const [path, headers] = [`/quillmark.v1.${method}`, new grpc.Metadata()];
    headers.set(CLUSTER_HEADER, cluster);
    const call = this.#client.makeServerStreamRequest(path, same, same, request, headers);
    // Cancelling it is reported as an error too, once nobody reads it.
    call.on("error", () => {});
    let isSilent = false;
    const watch = () =>
      setTimeout(() => {
        isSilent = true;
        call.cancel();
      }, silenceMs);
    let watchdog = watch();
    try {
      for await (const message of call) {
        clearTimeout(watchdog);
        yield message;
        watchdog = watch();
      }
    } catch (error) {
      if (isSilent) throw new StreamFailure(grpc.status.DEADLINE_EXCEEDED, "the node fell silent");
      const { code, details, metadata } = error as grpc.ServiceError;
      throw new StreamFailure(code, details, metadata?.get(CLUSTER_HEADER).length > 0);
    } finally {
      clearTimeout(watchdog);
      call.cancel();
    }
  }

  close(): void {
    this.#client.close();
    this.#handshakes.end();
  }
}

function same(bytes: Buffer): Buffer {
  return bytes;
}

function refusal({ metadata, details: message }: grpc.ServiceError): Refusal {
  const [name] = metadata.get(REFUSAL_TRAILER);
  const reason = REASONS.find((it) => it === name) ?? "OUTCOME_UNKNOWN";
  const isIndirect = metadata.get(INDIRECT_TRAILER).length > 0;
  if (reason === "NOT_LEADER" && metadata.get(CLUSTER_HEADER).length) {
    return { reason: "OTHER_CLUSTER", message, isIndirect };
  }
  const [freshId] = metadata.get(FRESH_ID_TRAILER) as Buffer[];
  return { reason, message, freshId, isIndirect };
}
