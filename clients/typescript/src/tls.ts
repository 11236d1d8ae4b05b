// Mutual TLS.

import { X509Certificate } from "node:crypto";
import { lstatSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { checkServerIdentity, createSecureContext, type PeerCertificate } from "node:tls";
import { ChannelCredentials } from "@grpc/grpc-js";
import { fingerprints } from "./fingerprints.js";

/** Every node's certificate has this name, whatever its address. */
export const SERVER_NAME = "node.quillmark.internal";

/**
 * Loads the certificate called `name` from a directory that `quillmark certs` wrote.
 *
 * If the list `revoked` is there, a client that is given these refuses the nodes that it names.
 */
export function credentials(directory: string, name = "client"): ChannelCredentials {
  const read = (file: string) => readFileSync(join(directory, file));
  const ca = readAuthorities(join(directory, "authority.crt"));
  const [cert, key] = [read(`${name}.crt`), read(`${name}.key`)];
  const pair = `${join(directory, name)}.crt and ${name}.key`;
  const context = naming(`${pair} are not a certificate and its key in PEM`, () =>
    createSecureContext({ ca, cert, key }),
  );
  const revoked = readRevoked(join(directory, "revoked"));
  return ChannelCredentials.createFromSecureContext(context, {
    checkServerIdentity: (_, it) => checkServerIdentity(SERVER_NAME, it) ?? judge(it, revoked),
  });
}

/** Removes what editors and `cat` leave before a BEGIN, as a node does. Anything else comments it out. */
function tidy(text: string): string {
  const lines = text.replaceAll("\uFEFF", "").split("\n");
  const trimmed = lines.map((line) => `\n${line.trim()}`).join("");
  return trimmed.replaceAll(/\n-----END [A-Z0-9 ]+-----(?=-----BEGIN)/g, "$&\n");
}

/** OpenSSL would silently pass over any that is damaged. */
function readAuthorities(path: string): string[] {
  const begin = "\n-----BEGIN CERTIFICATE-----";
  const parts = tidy(readFileSync(path, "utf8")).split(begin).slice(1);
  if (!parts.length) throw new Error(`${path} is not a certificate in PEM`);
  return parts.map((part, place) => {
    const problem = `certificate ${place + 1} of ${path} is damaged`;
    return naming(problem, () => new X509Certificate(begin + part).toString());
  });
}

function naming<T>(problem: string, load: () => T): T {
  try {
    return load();
  } catch (cause) {
    throw new Error(problem, { cause });
  }
}

function judge(certificate: PeerCertificate, revoked: Set<string>): Error | undefined {
  try {
    const isRevoked = revoked.size && fingerprints(certificate.raw).some((it) => revoked.has(it));
    return isRevoked ? new Error("its certificate is revoked") : undefined;
  } catch (cause) {
    return new Error("its certificate is not in DER", { cause });
  }
}

/** A list that cannot be read is never taken for an empty one. */
function readRevoked(path: string): Set<string> {
  if (!lstatSync(path, { throwIfNoEntry: false })) return new Set();
  const lines = readFileSync(path, "utf8").toLowerCase().split("\n");
  const words = lines.flatMap((line) => line.match(/\S+/) ?? []);
  if (words.every((word) => /^[0-9a-f]{64}$/.test(word))) return new Set(words);
  throw new Error(`a line of ${path} does not begin with a fingerprint`);
}
