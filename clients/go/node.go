package quillmark

import (
	"context"
	"crypto/tls"
	"sync/atomic"
	"time"

	wire "example.com/quillmark/quillmarkv1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const (
	clusterHeader   = "quillmark-cluster"
	refusalTrailer  = "quillmark-refusal"
	freshIDTrailer  = "quillmark-fresh-id-bin"
	indirectTrailer = "quillmark-indirect"
	// A node that finds this among a connection's HTTP/2 settings knows that no proxy is between.
	directMark = 71011
	shunTime   = 5 * time.Second
)

// node makes calls to one address.
type node struct {
	address        string
	connection     *grpc.ClientConn
	repliedAt      instant
	repliedThrough instant // When the latest call that it has replied to was made.
	shunnedUntil   instant // Until then it is asked only if no other can be.
}

// refusal is a call that brought no reply.
type refusal struct {
	reason     wire.Refusal_Reason
	message    string
	freshID    []byte
	isStranger bool // The node belongs to another cluster.
	isUnsent   bool // The call never left this process.
	isIndirect bool // A proxy may have made another copy, which may have run.
}

func (r *refusal) blamesNode() bool {
	return r.reason == wire.Refusal_OUTCOME_UNKNOWN || r.reason == wire.Refusal_NOT_LEADER
}

func dial(address string, settings *tls.Config) (*node, error) {
	security := grpc.WithInsecure()
	if settings != nil {
		security = grpc.WithTransportCredentials(credentials.NewTLS(settings))
	}
	pauses := backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 500 * time.Millisecond}
	connection, err := grpc.Dial("passthrough:///"+address, security,
		grpc.WithNoProxy(), // https_proxy is meant for the web.
		grpc.WithMaxHeaderListSize(directMark),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: pauses, MinConnectTimeout: 20 * time.Second}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 10 * time.Second}))
	return &node{address: address, connection: connection}, err
}

// call is refused by a node of another cluster than the one that is named. An empty name suits any.
func (n *node) call(ctx context.Context, method, cluster string, request, reply any) *refusal {
	var trailers metadata.MD
	headers, sentAt := &headers{cluster: cluster}, time.Now()
	err := n.connection.Invoke(ctx, method, request, reply, grpc.Trailer(&trailers), grpc.PerRPCCredentials(headers))
	if err == nil {
		n.repliedAt.raise(time.Now())
		n.repliedThrough.raise(sentAt)
		return nil
	}
	refused := &refusal{reason: wire.Refusal_OUTCOME_UNKNOWN, message: status.Convert(err).Message()}
	switch copies := headers.copies.Load(); {
	case copies == 0:
		refused.reason, refused.isUnsent = wire.Refusal_NOT_LEADER, true
	case copies > 1:
		// gRPC resends a call that a proxy says it did not pass on, which may be false.
		// The trailers speak only of the last copy.
		return refused
	}
	for _, name := range trailers.Get(refusalTrailer) {
		if reason := wire.Refusal_Reason_value[name]; reason != 0 {
			refused.reason = wire.Refusal_Reason(reason)
		}
	}
	for _, id := range trailers.Get(freshIDTrailer) {
		refused.freshID = []byte(id)
	}
	refused.isIndirect = len(trailers.Get(indirectTrailer)) > 0
	refused.isStranger = len(trailers.Get(clusterHeader)) > 0
	return refused
}

func (n *node) shun() {
	n.shunnedUntil.raise(time.Now().Add(shunTime))
}

// headers names a call's cluster. gRPC asks for it once it has a connection, and before it sends each copy.
// So a call for which it has not asked has had no effect.
type headers struct {
	cluster string
	copies  atomic.Int32
}

func (h *headers) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	h.copies.Add(1)
	if h.cluster == "" {
		return nil, nil
	}
	return map[string]string{clusterHeader: h.cluster}, nil
}

func (*headers) RequireTransportSecurity() bool { return false }

// instant is a time that goroutines share. Setting the machine's clock does not move it.
type instant struct{ sinceStart atomic.Int64 }

var start = time.Now()

func (i *instant) get() time.Time { return start.Add(time.Duration(i.sinceStart.Load())) }

func (i *instant) raise(to time.Time) {
	for next := int64(to.Sub(start)); ; {
		if old := i.sinceStart.Load(); old >= next || i.sinceStart.CompareAndSwap(old, next) {
			return
		}
	}
}
