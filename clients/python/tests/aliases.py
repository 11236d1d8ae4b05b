"""Prints the fingerprints that a certificate would have with its other signature."""

import hashlib
import ssl
import sys
from pathlib import Path

from quillmark.fingerprint import fingerprints

certificate = ssl.PEM_cert_to_DER_cert(Path(sys.argv[1]).read_text())
print(*fingerprints(certificate) - {hashlib.sha256(certificate).hexdigest()}, sep="\n")
