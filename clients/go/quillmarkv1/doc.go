// Package quillmarkv1 has the messages of quillmark.proto.
package quillmarkv1

// The first protoc drops the comments, so that only a change of the messages changes this package.
//go:generate sh -c "protoc -I ../../../crates/api/proto/proto -o /dev/stdout quillmark.proto | protoc --descriptor_set_in=/dev/stdin --go_out=paths=source_relative:. quillmark.proto"
