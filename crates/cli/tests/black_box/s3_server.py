"""Serves S3 on a free port, with the bucket `ledger`. Prints its URL, and ends when its input does.

Given a directory, it serves HTTPS, and leaves there the certificate to trust, as authority.pem.

Two access keys are treated badly. For `slow`, each write of an index waits until someone gets /release, and
a get of /held waits until one does. For `careless`, the conditions on writes are ignored.
"""

import logging
import ssl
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


def application(request, respond):
    path, signature = request["PATH_INFO"], request.get("HTTP_AUTHORIZATION", "")
    if path in ("/held", "/release"):
        held.wait() if path == "/held" else released.set()
        respond("204 No Content", [])
        return []
    if "Credential=slow/" in signature and request["REQUEST_METHOD"] == "PUT" and "/index/" in path:
        held.set()
        released.wait()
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
