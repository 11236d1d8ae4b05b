"""Generates the message classes from the server's own .proto, so that the two cannot differ."""

import shutil
from pathlib import Path
from tempfile import TemporaryDirectory

from grpc_tools import protoc
from setuptools import setup
from setuptools.command.build_py import build_py
from setuptools.command.sdist import sdist

HERE = Path(__file__).resolve().parent
# A source distribution has its own copy.
PROTO = HERE if (HERE / "quillmark.proto").exists() else HERE / "../../crates/api/proto/proto"

# The module that protoc writes refuses any protobuf older than that protoc.
MODULE = """\
from google.protobuf import descriptor_pb2, descriptor_pool
from google.protobuf.internal import builder

_file = descriptor_pb2.FileDescriptorSet.FromString({descriptors!r}).file[0]
DESCRIPTOR = descriptor_pool.DescriptorPool().AddSerializedFile(_file.SerializeToString())
builder.BuildMessageAndEnumDescriptors(DESCRIPTOR, globals())
builder.BuildTopDescriptorsAndMessages(DESCRIPTOR, __name__, globals())
"""


class BuildWithMessages(build_py):
    def run(self):
        super().run()
        with TemporaryDirectory() as scratch:
            descriptors = Path(scratch, "descriptors")
            outputs = [f"--descriptor_set_out={descriptors}", f"--pyi_out={self.build_lib}"]
            if protoc.main(["protoc", f"-Iquillmark={PROTO.resolve()}", *outputs, "quillmark/quillmark.proto"]):
                raise SystemExit("could not compile quillmark.proto: build in the repository, or from an sdist")
            module = MODULE.format(descriptors=descriptors.read_bytes())
        Path(self.build_lib, "quillmark/quillmark_pb2.py").write_text(module)


class SourceWithProto(sdist):
    def make_release_tree(self, base_dir, files):
        super().make_release_tree(base_dir, files)
        shutil.copy(PROTO / "quillmark.proto", base_dir)


setup(cmdclass={"build_py": BuildWithMessages, "sdist": SourceWithProto})
