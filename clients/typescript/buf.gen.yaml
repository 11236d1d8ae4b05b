# The messages are generated from the server's own .proto at each build, so the two cannot differ.
version: v2
clean: true
inputs:
  - proto_file: ../../crates/api/proto/proto/quillmark.proto
plugins:
  - local: protoc-gen-es
    out: src/generated
    opt: target=ts
