package quillmark

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	wire "example.com/quillmark/quillmarkv1"
	"google.golang.org/grpc/connectivity"
)

const (
	// How long the other nodes are awaited after one has answered, to see whether they all agree.
	secondOpinions = 250 * time.Millisecond
	greetingPause  = 50 * time.Millisecond
)

// cluster is the nodes that a client was given, and says which of them to ask next.
type cluster struct {
	name   string
	nodes  []*node
	turn   atomic.Uint64
	offers offers
}

func findCluster(ctx context.Context, addresses []string, settings *tls.Config) (*cluster, error) {
	c := &cluster{}
	c.turn.Store(uint64(time.Now().UnixMicro()))
	err := c.dial(addresses, settings)
	if err == nil {
		err = c.learnName(ctx)
	}
	if err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func (c *cluster) dial(addresses []string, settings *tls.Config) error {
	seen := map[string]bool{"": true}
	for _, address := range each(addresses, strings.TrimSpace) {
		if seen[address] {
			continue
		}
		seen[address] = true
		// A mistyped one would go unnoticed for as long as another answers.
		host, port, _ := net.SplitHostPort(address)
		number, err := strconv.ParseUint(port, 10, 16)
		if err != nil || number == 0 || host == "" || strings.ContainsAny(host, " \t,/") {
			return because(ErrInvalid, fmt.Sprintf("an address must be HOST:PORT, not %q", address))
		}
		node, err := dial(address, settings)
		if err != nil {
			return err
		}
		c.nodes = append(c.nodes, node)
	}
	if len(c.nodes) == 0 {
		return because(ErrInvalid, "a client needs an address")
	}
	return nil
}

// learnName asks the nodes which cluster they belong to. It is an error if they are of several.
func (c *cluster) learnName(ctx context.Context) error {
	type greeting struct {
		address, cluster string
		refused          *refusal
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	retrying, stopRetrying := context.WithCancel(ctx)
	defer stopRetrying()
	greetings := make(chan greeting, len(c.nodes))
	for _, n := range c.nodes {
		go func(n *node) {
			cluster, refused := greet(ctx, retrying.Done(), n)
			greetings <- greeting{n.address, cluster, refused}
		}(n)
	}
	var first string
	var problems []string
	for range c.nodes {
		switch it := <-greetings; {
		case it.refused != nil:
			problems = append(problems, it.address+": "+it.refused.message)
		case first == "":
			first, c.name = it.address, it.cluster
			stopRetrying()
			defer time.AfterFunc(secondOpinions, cancel).Stop()
		case it.cluster != c.name:
			return because(ErrOtherCluster, first+" and "+it.address+" belong to different clusters")
		}
	}
	if first == "" {
		return because(ErrNotRun, "no node answered: "+strings.Join(problems, "; "))
	}
	return nil
}

func greet(ctx context.Context, enough <-chan struct{}, n *node) (string, *refusal) {
	var last *refusal
	for {
		var reply wire.ClusterMap
		refused := n.call(ctx, "/quillmark.v1.Cluster/GetMap", "", &wire.GetMapRequest{MaxSpans: 1}, &reply)
		if refused == nil {
			return reply.Cluster, nil
		}
		if last == nil || ctx.Err() == nil {
			last = refused
		}
		select {
		case <-enough:
			return "", last
		case <-time.After(greetingPause):
		}
	}
}

// next has the nodes take turns. If all are shunned, it gives the one that has been so longest.
// It passes over those that are open or known to be down, and so may give none.
// One that is still connecting comes last, since a dead machine looks like that for most of the time.
func (c *cluster) next(open map[*node]bool) *node {
	var fallback, connecting *node
	sound, now := make([]*node, 0, 8), time.Now()
	for _, n := range c.nodes {
		switch until := n.shunnedUntil.get(); {
		case open[n] || isDown(n):
		case n.connection.GetState() == connectivity.Connecting:
			connecting = n
		case !until.After(now):
			sound = append(sound, n)
		case fallback == nil || until.Before(fallback.shunnedUntil.get()):
			fallback = n
		}
	}
	switch {
	case len(sound) > 0:
		return sound[c.turn.Add(1)%uint64(len(sound))]
	case fallback != nil:
		return fallback
	}
	return connecting
}

func (c *cluster) down() (addresses []string) {
	for _, n := range c.nodes {
		if isDown(n) {
			addresses = append(addresses, n.address)
		}
	}
	return addresses
}

func isDown(n *node) bool {
	return n.connection.GetState() == connectivity.TransientFailure
}

func (c *cluster) close() {
	for _, n := range c.nodes {
		n.connection.Close()
	}
}
