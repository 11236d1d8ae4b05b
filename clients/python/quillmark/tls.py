"""Mutual TLS."""

import asyncio
import codecs
import re
import ssl
from pathlib import Path

import grpc

from . import arguments
from .fingerprint import fingerprints
from .names import lookup_seconds

# Every node's certificate has this name, whatever its address.
SERVER_NAME = "node.quillmark.internal"
HANDSHAKE_SECONDS = 5.0
# How long one of a name's addresses is tried alone.
HEAD_START_SECONDS = 0.25


def credentials(directory: str | Path, name: str = "client") -> grpc.ChannelCredentials:
    """Loads the certificate called `name` from a directory that `quillmark certs` wrote.

    If the list `revoked` is there, a client that is given these refuses the nodes that it names.
    """
    arguments.instance("name", name, str)
    files = [Path(directory, it) for it in ("authority.crt", f"{name}.key", f"{name}.crt")]
    usual = grpc.ssl_channel_credentials(*(_read(file).encode() for file in files))
    context, revoked = _load(*files), _read_revoked(Path(directory, "revoked"))
    return Unrevoked(usual, files, context, revoked) if revoked else usual


def _read(path: Path) -> str:
    """As ASCII, and without what editors and `cat` leave before a BEGIN, which would hide it."""
    text = path.read_bytes().replace(codecs.BOM_UTF8, b"")
    text = re.sub(rb"(?m)^[ \t]*(-----END [A-Z0-9 ]+-----)(?=-----BEGIN)", rb"\1\n", text)
    return "".join(line.strip().decode("ascii", "backslashreplace") + "\n" for line in text.splitlines())


def _load(authority: Path, key: Path, certificate: Path) -> ssl.SSLContext:
    """gRPC checks nothing until it connects, and an empty key then aborts the interpreter."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    try:
        context.load_verify_locations(cadata=_read(authority))
    except (ssl.SSLError, ValueError) as error:
        raise ValueError(f"{authority} is not a certificate in PEM") from error
    try:
        context.load_cert_chain(certificate, key, password="")
    except ssl.SSLError as error:
        raise ValueError(f"{certificate} and {key} are not a certificate and its key in PEM") from error
    return context


class Untrusted(grpc.RpcError):
    """What answers at an address has not shown a certificate that is in order."""


class Unrevoked(grpc.ChannelCredentials):
    """gRPC does not show a server's certificate. So that is fetched and judged beforehand, and the
    channel then trusts only those that were."""

    def __init__(
        self,
        usual: grpc.ChannelCredentials,
        files: list[Path],
        context: ssl.SSLContext,
        revoked: set[str],
    ):
        super().__init__(usual._credentials)
        _, key, certificate = files
        self._pair, self._revoked = (_read(key).encode(), _read(certificate).encode()), revoked
        self._context = context

    def pinned_to(self, certificates: set[str]) -> grpc.ChannelCredentials:
        """They must have come from `certificate_at`. With none, gRPC would trust public roots."""
        assert certificates
        return grpc.ssl_channel_credentials("".join(certificates).encode(), *self._pair)

    async def certificate_at(self, address: str) -> str:
        """What a new connection is shown, as PEM, if that is in order."""
        host, _, port = address.rpartition(":")
        try:
            async with asyncio.timeout(HANDSHAKE_SECONDS + lookup_seconds(address)):
                _, stream = await asyncio.open_connection(
                    host.strip("[]"),
                    int(port),
                    ssl=self._context,
                    server_hostname=SERVER_NAME,
                    happy_eyeballs_delay=HEAD_START_SECONDS,
                )
            certificate = stream.get_extra_info("ssl_object").getpeercert(binary_form=True)
            stream.transport.abort()
            is_revoked = not self._revoked.isdisjoint(fingerprints(certificate))
        except (OSError, ValueError) as error:
            raise Untrusted(repr(error)) from None
        if is_revoked:
            raise Untrusted("its certificate is revoked")
        return ssl.DER_cert_to_PEM_cert(certificate)


def _read_revoked(path: Path) -> set[str]:
    """A list that cannot be read is never taken for an empty one."""
    try:
        lines = _read(path).lower().split("\n")
    except FileNotFoundError:
        if path.is_symlink():
            raise
        return set()
    revoked = {line.split()[0] for line in lines if line.strip()}
    if not all(re.fullmatch("[0-9a-f]{64}", word) for word in revoked):
        raise ValueError(f"a line of {path} does not begin with a fingerprint")
    return revoked
