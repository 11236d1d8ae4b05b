// What only Go can get wrong. The conformance test has the rest.

package quillmark

import (
	"context"
	"errors"
	"net"
	"os/exec"
	"testing"
	"time"

	wire "example.com/quillmark/quillmarkv1"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/types/descriptorpb"
)

// connect gives a client of a node that has an empty map. It answers no request, but calls heard.
func connect(t *testing.T, heard func()) *Client {
	node := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		if method, _ := grpc.MethodFromServerStream(stream); method == "/quillmark.v1.Cluster/GetMap" {
			return stream.SendMsg(&wire.ClusterMap{})
		}
		heard()
		<-stream.Context().Done()
		return stream.Context().Err()
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	expect(t, err, nil)
	go node.Serve(listener)
	client, err := Connect(context.Background(), []string{listener.Addr().String()}, Options{Timeout: time.Minute})
	expect(t, err, nil)
	t.Cleanup(func() { client.Close(); node.Stop() })
	return client
}

func expect(t *testing.T, err error, kinds ...error) {
	t.Helper()
	for _, kind := range kinds {
		if !errors.Is(err, kind) {
			t.Fatalf("%v is not %v", err, kind)
		}
	}
}

func TestACancelledWriteSaysWhetherItWasSent(t *testing.T) {
	ctx, cancel := context.WithCancel(context.Background())
	client := connect(t, cancel)
	expect(t, client.Put(ctx, "alice", "k", "v"), ErrOutcomeUnknown, context.Canceled)
	expect(t, client.Put(ctx, "alice", "k", "v"), ErrNotRun, context.Canceled)
}

func TestClosingEndsOpenCalls(t *testing.T) {
	heard := make(chan bool, 1)
	client := connect(t, func() { heard <- true })
	go func() { <-heard; client.Close() }()
	expect(t, client.Put(context.Background(), "alice", "k", "v"), ErrOutcomeUnknown)
	expect(t, client.Put(context.Background(), "alice", "k", "v"), ErrClosed)
}

func TestACallWithNoConnectionIsKnownToBeUnsent(t *testing.T) {
	client := connect(t, nil)
	client.Close()
	refused := client.cluster.nodes[0].call(context.Background(), "/quillmark.v1.Ledger/Execute", "", &wire.Request{}, &wire.Reply{})
	if !refused.isUnsent {
		t.Fatal(refused)
	}
}

func TestNoDateMeansAnOpenPeriod(t *testing.T) {
	now := time.Now()
	if TimeOf(time.Time{}) != earliest || TimeOf(time.Unix(0, 0)) != earliest || !TimeOf(now).Date().Equal(now) {
		t.Fail()
	}
}

func TestTheMessagesAreThoseOfTheProto(t *testing.T) {
	compiled, err := exec.Command("protoc", "-I../../crates/api/proto/proto", "-o/dev/stdout", "quillmark.proto").Output()
	expect(t, err, nil)
	var files descriptorpb.FileDescriptorSet
	expect(t, proto.Unmarshal(compiled, &files), nil)
	if !proto.Equal(files.File[0], protodesc.ToFileDescriptorProto(wire.File_quillmark_proto)) {
		t.Fatal("run `go generate -modfile=debian.mod ./...` in clients/go")
	}
}
