"""Serves S3 on a free port, with the bucket `ledger`. Prints its URL, and ends when its input does.

Given a directory, it serves HTTPS, and leaves there the certificate to trust, as authority.pem.

Four access keys are treated badly. For `slow`, each write of an index waits until someone gets /release, and
a get of /held waits until one does. For `careless`, the conditions on writes are ignored.
For `unlucky`, after a get of /misfortune?N, one request in five meets a fault until there have been N.
For `rude`, the first conditional write of each file is done, and then its connection is reset.
"""

import io
import itertools
import logging
import os
import random
import socket
import ssl
import struct
import subprocess
import sys
import threading
import urllib.request

from moto.server import DomainDispatcherApplication, create_backend_app
from werkzeug.serving import make_server


def certify(directory, name, *details):
    files = f"{directory}/{name}.pem", f"{directory}/{name}.key"
    request = f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name}"
    subprocess.run([*request.split(), "-out", files[0], "-keyout", files[1], *details], check=True, capture_output=True)
    return files


identity = trust = None
if len(sys.argv) > 1:
    authority, key = certify(sys.argv[1], "authority")
    leaf = "-addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1"
    identity = certify(sys.argv[1], "s3", "-CA", authority, "-CAkey", key, *leaf.split())
    trust = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    trust.load_verify_locations(authority)

logging.getLogger("werkzeug").setLevel(logging.ERROR)
s3 = DomainDispatcherApplication(create_backend_app)
held, released = threading.Event(), threading.Event()
reset = set()
faults_left, drawing, serving = 0, threading.Lock(), threading.Lock()
FAULTS = {
    "PUT": ["failed", "throttled", "dropped", "conflict", "done but failed", "done but dropped", "stored in part"],
    "GET": ["failed", "throttled", "dropped", "cut off", "shortened", "garbled"],
    "HEAD": ["failed", "throttled", "dropped"],
}
turns = {method: itertools.cycle(random.sample(kinds, len(kinds))) for method, kinds in FAULTS.items()}
ERRORS = {"failed": "500 InternalError", "throttled": "503 SlowDown", "conflict": "409 ConditionalRequestConflict"}


def serve_unluckily(request, respond):
    global faults_left
    with drawing:
        fault = next(turns[request["REQUEST_METHOD"]]) if faults_left and random.random() < 0.2 else ""
        faults_left -= bool(fault)
    sent = request["wsgi.input"].read(int(request.get("CONTENT_LENGTH") or 0))
    sent = sent[: len(sent) // 2] if fault == "stored in part" else sent
    request |= {"wsgi.input": io.BytesIO(sent), "CONTENT_LENGTH": str(len(sent))}
    head = []
    if fault not in (*ERRORS, "dropped"):
        # The server's conditional writes are not atomic.
        with serving:
            body = b"".join(s3(request, lambda status, headers: head.extend((status, dict(headers)))))
    fault = fault.removeprefix("done but ")
    if fault in ERRORS:
        head, body = [ERRORS[fault], {}], f"<Error><Code>{ERRORS[fault][4:]}</Code></Error>".encode()
    elif fault in ("cut off", "shortened"):
        body = body[: len(body) // 2]
        head[1] |= {"Content-Length": str(len(body))} if fault == "shortened" else {}
    elif fault == "garbled" and body and not body.startswith(b"<"):
        body = bytes([body[0] ^ 1]) + body[1:]
    if fault != "dropped":
        respond(head[0], [*head[1].items()])
        yield body
    if fault in ("dropped", "cut off"):
        request["werkzeug.socket"].shutdown(socket.SHUT_RDWR)
        raise ConnectionError


def serve_and_reset(request):
    b"".join(s3(request, lambda *_: None))
    connection = request["werkzeug.socket"]
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    # Closing it would wait for the server's own references to go.
    ended, other = socket.socketpair()
    with ended, other:
        os.dup2(ended.fileno(), connection.fileno())
    raise ConnectionError


def application(request, respond):
    global faults_left
    path, signature = request["PATH_INFO"], request.get("HTTP_AUTHORIZATION", "")
    if path == "/misfortune":
        faults_left = int(request["QUERY_STRING"])
        respond("204 No Content", [])
        return []
    if "Credential=unlucky/" in signature:
        return serve_unluckily(request, respond)
    if path in ("/held", "/release"):
        held.wait() if path == "/held" else released.set()
        respond("204 No Content", [])
        return []
    if "Credential=slow/" in signature and request["REQUEST_METHOD"] == "PUT" and "/index/" in path:
        held.set()
        released.wait()
    if "Credential=rude/" in signature and "HTTP_IF_NONE_MATCH" in request and path not in reset:
        reset.add(path)
        serve_and_reset(request)
    if "Credential=careless/" in signature:
        request.pop("HTTP_IF_NONE_MATCH", None)
    return s3(request, respond)


server = make_server("127.0.0.1", 0, application, threaded=True, ssl_context=identity)
threading.Thread(target=server.serve_forever, daemon=True).start()
url = f"{'https' if identity else 'http'}://127.0.0.1:{server.port}"
direct = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust))
direct.open(urllib.request.Request(f"{url}/ledger", method="PUT"))
print(url, flush=True)
sys.stdin.read()
