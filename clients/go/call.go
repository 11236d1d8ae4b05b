package quillmark

import (
	"context"
	"crypto/rand"
	"errors"
	mathrand "math/rand"
	"strings"
	"time"

	wire "example.com/quillmark/quillmarkv1"
	"google.golang.org/protobuf/proto"
)

const (
	// Nodes refuse a deadline over 60 s ahead. This leaves room for their clocks to be behind.
	maxTimeout = 55 * time.Second
	// The deadline is this long before the call ends, so that a node's last word can still arrive.
	maxGrace = 250 * time.Millisecond
	// A node that has replied to nothing for this long may be stopped, so the next is asked too.
	maxPatience = time.Second
	// A brief call waits only a third of its time, but at least this long.
	minPatience     = 250 * time.Millisecond
	firstPause      = 4 * time.Millisecond
	longestPause    = 250 * time.Millisecond
	maxRequestBytes = 256 << 10
)

// Every other node would say the same.
var final = map[wire.Refusal_Reason]error{
	wire.Refusal_INVALID: ErrInvalid,
	wire.Refusal_DENIED:  ErrDenied,
	wire.Refusal_TOO_OLD: ErrTooOld,
}

// call is one request, and the copies of it that are sent until one is answered.
// All have one id and one deadline. So at most one runs, and any answer is that of all.
type call struct {
	cluster *cluster
	retries *retryBudget
	request *wire.Request
	writes  bool
	// If this is a request for an id, the write that is to have it. That has not been sent.
	postponed *wire.Request
	// A copy that left after this would only put the outcome in doubt.
	lastChance time.Time
	patience   time.Duration
	open       map[*node]bool // The nodes whose copies await an answer.
	awaited    *node          // That of the latest copy, until any has been refused.
	sentAt     time.Time      // When that left.
	outcomes   chan outcome
	pause      time.Duration
	wasLost    bool
	refused    *refusal // The one that best explains why there is no answer.
}

type outcome struct {
	node    *node
	reply   *wire.Reply
	refused *refusal
}

func (c *Client) allowed(ctx context.Context) time.Duration {
	if deadline, isSet := ctx.Deadline(); isSet {
		return shorter(time.Until(deadline), maxTimeout)
	}
	return shorter(c.timeout, maxTimeout)
}

// send sees a request through. Unless it fails, the reply is done, and has a result for each operation.
func (c *Client) send(ctx context.Context, account string, ops ...Op) (*wire.Reply, error) {
	allowed := c.allowed(ctx)
	end, grace := time.Now().Add(allowed), shorter(maxGrace, allowed/8)
	encoded, writes := encodeOps(ops)
	request := &wire.Request{Account: []byte(account), Ops: encoded, DeadlineUnixMicros: uint64(end.Add(-grace).UnixMicro())}
	if writes {
		request.RequestId = make([]byte, 16)
		if _, err := rand.Read(request.RequestId); err != nil {
			return nil, because(ErrNotRun, err.Error())
		}
	}
	if proto.Size(request) > maxRequestBytes {
		return nil, because(ErrInvalid, "a request may take 256 KiB at most")
	}
	giveBack, err := c.places.take(ctx, request, end.Add(-allowed/4), c.closed)
	if err != nil {
		return nil, err
	}
	defer giveBack()
	ctx, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	newCall := func(request *wire.Request) *call {
		return &call{
			cluster:    c.cluster,
			retries:    &c.retries,
			request:    request,
			lastChance: end.Add(-2 * grace),
			patience:   shorter(maxPatience, longer(minPatience, allowed/3)),
			open:       map[*node]bool{},
			outcomes:   make(chan outcome, len(c.cluster.nodes)),
			pause:      firstPause,
		}
	}
	if writes && c.cluster.offers.areExpected() {
		question, err := requestForID(request)
		if err != nil {
			return nil, because(ErrNotRun, err.Error())
		}
		asking := newCall(question)
		asking.postponed = request
		if reply, err := asking.run(ctx, c.closed); err != nil {
			return nil, err
		} else if reply != nil {
			c.cluster.offers.noteNone()
		}
	}
	it := newCall(request)
	it.writes = writes
	reply, err := it.run(ctx, c.closed)
	if aborted := reply.GetAborted(); aborted != nil {
		return nil, &AbortedError{Reason: aborted.Reason, Leg: int(aborted.Leg), Op: int(aborted.Op), Current: valueOf(aborted.Current)}
	}
	return reply, err
}

func (c *call) run(ctx context.Context, closed <-chan struct{}) (*wire.Reply, error) {
	var wait time.Duration
	for {
		select {
		case <-ctx.Done():
			return c.interrupt(ErrNotRun, ctx.Err())
		case <-closed:
			return c.interrupt(ErrClosed, errors.New("Close was called"))
		default:
		}
		left := time.Until(c.lastChance)
		switch {
		case left <= 0 && len(c.open) == 0:
			return nil, c.giveUp()
		case left <= 0:
			wait, left = maxTimeout, maxTimeout
		case wait <= 0:
			wait = c.sendCopy(ctx)
		}
		timer := time.NewTimer(shorter(wait, left))
		var it outcome
		select {
		case it = <-c.outcomes:
		case <-timer.C:
		case <-ctx.Done():
		case <-closed:
		}
		timer.Stop()
		if it.node == nil {
			wait = 0
		} else if it.refused == nil {
			c.retries.earn()
			return it.reply, nil
		} else if c.postponed != nil && it.refused.freshID != nil {
			c.closeCopy(it)
			c.postponed.RequestId = it.refused.freshID
			return nil, nil
		} else if err := c.noteRefusal(it); err != nil {
			return nil, err
		} else {
			wait = c.nextPause()
		}
	}
}

// sendCopy sends one if that may help, and says how long to wait before the next.
func (c *call) sendCopy(ctx context.Context) time.Duration {
	if c.awaited != nil && c.awaited.repliedThrough.get().After(c.sentAt) {
		// Later calls have overtaken it. Perhaps only this node cannot reach the group, or else the group is slow.
		c.patience *= 2
	} else if c.awaited != nil {
		// While a node replies to earlier calls it is only slow, and further copies would make it slower.
		if wait := c.patience - time.Since(c.awaited.repliedAt.get()); wait > 0 {
			return wait
		}
		c.awaited.shun()
	}
	if c.awaited = c.cluster.next(c.open); c.awaited == nil {
		return c.nextPause()
	}
	c.open[c.awaited], c.sentAt = true, time.Now()
	go func(n *node, request *wire.Request) {
		reply, sentAt := &wire.Reply{}, time.Now()
		refused := n.call(ctx, "/quillmark.v1.Ledger/Execute", c.cluster.name, request, reply)
		isDone := reply.GetDone() != nil && len(reply.GetDone().Results) == len(request.Ops)
		if refused == nil && !isDone && reply.GetAborted() == nil {
			refused = &refusal{reason: wire.Refusal_OUTCOME_UNKNOWN, message: "a reply has no answer"}
		}
		wasSilent := ctx.Err() == context.DeadlineExceeded && n.repliedAt.get().Before(sentAt)
		if refused != nil && (ctx.Err() == nil || wasSilent) && refused.blamesNode() {
			n.shun()
		}
		c.outcomes <- outcome{n, reply, refused}
	}(c.awaited, c.request)
	return c.patience
}

// noteRefusal gives an error if that ends the call. A refusal speaks only for one copy.
func (c *call) noteRefusal(it outcome) error {
	refused := it.refused
	c.closeCopy(it)
	isExpired := refused.reason == wire.Refusal_EXPIRED
	if c.refused == nil || c.refused.isUnsent || !(isExpired || refused.isStranger || refused.isUnsent) {
		c.refused = refused
	}
	switch {
	case c.mayHaveRun():
	case final[refused.reason] != nil:
		return because(final[refused.reason], refused.message)
	case refused.reason == wire.Refusal_BUSY && !c.retries.pay():
		c.pause = longestPause
	case refused.freshID != nil:
		c.request = proto.Clone(c.request).(*wire.Request)
		c.request.RequestId = refused.freshID
	case isExpired && time.Now().Before(c.lastChance):
		return because(ErrNotRun, "the cluster says that the deadline has passed: check that this machine's clock is not behind the nodes' clocks")
	}
	return nil
}

func (c *call) closeCopy(it outcome) {
	delete(c.open, it.node)
	c.awaited = nil
	c.cluster.offers.note(it.refused)
	c.wasLost = c.wasLost || it.refused.isIndirect || it.refused.reason == wire.Refusal_OUTCOME_UNKNOWN
}

// interrupt collects the open copies, which have been cancelled. They may never have been sent.
func (c *call) interrupt(kind, cause error) (*wire.Reply, error) {
	for len(c.open) > 0 {
		it := <-c.outcomes
		if it.refused == nil {
			return it.reply, nil
		}
		c.closeCopy(it)
	}
	if c.mayHaveRun() {
		kind = ErrOutcomeUnknown
	}
	return nil, interrupted{because(kind, cause.Error()), cause}
}

func (c *call) giveUp() error {
	kind, why := ErrNotRun, "no answer in time"
	if c.refused != nil {
		why += "; " + c.refused.message
	}
	if down := c.cluster.down(); down != nil {
		why += "; no connection to " + strings.Join(down, ", ")
	}
	switch {
	case c.mayHaveRun():
		kind = ErrOutcomeUnknown
	case c.refused == nil:
	case c.refused.reason == wire.Refusal_BUSY:
		kind = ErrBusy
	case c.refused.isStranger:
		kind = ErrOtherCluster
	}
	return interrupted{because(kind, why), context.DeadlineExceeded}
}

func (c *call) mayHaveRun() bool {
	return c.writes && (c.wasLost || len(c.open) > 0)
}

func (c *call) nextPause() time.Duration {
	half := c.pause / 2
	c.pause = shorter(2*c.pause, longestPause)
	return half + time.Duration(mathrand.Int63n(int64(half)))
}

func longer(a, b time.Duration) time.Duration {
	if a > b {
		return a
	}
	return b
}

func shorter(a, b time.Duration) time.Duration {
	if a < b {
		return a
	}
	return b
}
