"""Builds the client as for a release. Its arguments are a test's name, and a node's address."""

import os
import shutil
import subprocess
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

ROOT = Path(__file__).resolve().parents[3]
PROGRAM = """
import pickle, sys, google.protobuf, quillmark
with quillmark.Client(sys.argv[1:], timeout=30) as client:
    done = client.execute("alice", [pickle.loads(pickle.dumps(quillmark.ops.add("n", 1)))])
    assert [*client.accounts()] == [b"alice"]
print(done.results[0].value.decode(), google.protobuf.__version__[0], quillmark.__path__[0])
"""


def python(*words, **options):
    return subprocess.check_output([sys.executable, *words], text=True, **options)


def wheel(address):
    with TemporaryDirectory() as scratch:
        for part in "clients/python", "crates/api/proto/proto":
            built = shutil.ignore_patterns("build", "dist", "*.egg-info")
            shutil.copytree(ROOT / part, Path(scratch, part), ignore=built)
        # This makes an sdist, and then the wheel from that alone.
        python("-m", "build", "--no-isolation", "--outdir", "dist", "clients/python", cwd=scratch)
        [built], site = Path(scratch, "dist").glob("*.whl"), Path(scratch, "site")
        python("-m", "pip", "install", "--no-index", "--no-deps", "--target", site, built)
        assert (site / "quillmark/quillmark_pb2.pyi").exists()
        for count, major in enumerate("456", 1):
            path = {"PYTHONPATH": f"{site}:{ROOT}/.venv/protobuf-{major}"}
            said = python("-c", PROGRAM, address, env=os.environ | path, cwd=scratch)
            assert said == f"{count} {major} {site}/quillmark\n", said


globals()[sys.argv[1]](*sys.argv[2:])
