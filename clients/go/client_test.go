// What only Go can get wrong. The conformance test has the rest.

package quillmark

import (
	"context"
	"errors"
	"fmt"
	"io"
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

// misleadingProxy says that it did not pass the first call on, as HAProxy can after it has. It refuses the rest as busy.
func misleadingProxy(listener net.Listener) {
	socket, err := listener.Accept()
	if err != nil {
		return
	}
	defer socket.Close()
	const data, headers, reset, settings, endStream, endHeaders, refusedStream = 0, 1, 3, 4, 1, 4, 7
	send := func(kind, flags byte, stream []byte, payload ...byte) {
		socket.Write(append(append([]byte{0, 0, byte(len(payload)), kind, flags}, stream...), payload...))
	}
	var busy []byte
	for _, it := range [][2]string{{":status", "200"}, {"content-type", "application/grpc"}, {"grpc-status", "8"}, {refusalTrailer, "BUSY"}} {
		busy = fmt.Appendf(busy, "\x00%c%s%c%s", len(it[0]), it[0], len(it[1]), it[1])
	}
	io.CopyN(io.Discard, socket, 24)
	send(settings, 0, make([]byte, 4))
	for frame, isFirst := make([]byte, 9), true; ; {
		if _, err := io.ReadFull(socket, frame); err != nil {
			return
		}
		io.CopyN(io.Discard, socket, int64(frame[1])<<8|int64(frame[2]))
		switch {
		case frame[3] != data || frame[4]&endStream == 0:
		case isFirst:
			send(reset, 0, frame[5:], 0, 0, 0, refusedStream)
			isFirst = false
		default:
			send(headers, endStream|endHeaders, frame[5:], busy...)
		}
	}
}

func TestTheRefusalOfACopyThatGRPCResentLeavesTheOutcomeUnknown(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	expect(t, err, nil)
	defer listener.Close()
	go misleadingProxy(listener)
	proxy, err := dial(listener.Addr().String(), nil)
	expect(t, err, nil)
	defer proxy.connection.Close()
	for _, reason := range []wire.Refusal_Reason{wire.Refusal_OUTCOME_UNKNOWN, wire.Refusal_BUSY} {
		refused := proxy.call(context.Background(), "/quillmark.v1.Ledger/Execute", "", &wire.Request{}, &wire.Reply{})
		if refused.reason != reason {
			t.Fatal(refused)
		}
	}
}
