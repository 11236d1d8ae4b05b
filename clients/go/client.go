// Package quillmark is a client for Quillmark that retries across nodes, and runs each write at most once.
//
// Accounts, keys and values are strings, which may hold any bytes. A call may take until its context's
// deadline, or [Options.Timeout] if that has none, and 55 s at most.
package quillmark

import (
	"context"
	"crypto/tls"
	"strconv"
	"sync"
	"time"

	wire "example.com/quillmark/quillmarkv1"
)

const pageEntries = 1000

// Options are the settings of a [Client].
type Options struct {
	// The time allowed to connect, and to a request, if the context has no deadline. 0 means 5 s.
	Timeout time.Duration
	// What [LoadTLS] has loaded, if the nodes have --tls.
	TLS *tls.Config
}

// Client is a connection to a cluster. Make one for each process, and share it among goroutines.
type Client struct {
	cluster *cluster
	timeout time.Duration
	places  *places
	retries retryBudget
	closed  chan struct{}
	closing sync.Once
}

// Connect waits until any of the addresses, each a host:port, answers.
// The client uses no others, and belongs for good to the cluster that it first reaches.
func Connect(ctx context.Context, addresses []string, options Options) (*Client, error) {
	c := &Client{timeout: options.Timeout, places: newPlaces(), closed: make(chan struct{})}
	if c.timeout == 0 {
		c.timeout = 5 * time.Second
	}
	ctx, cancel := context.WithTimeout(ctx, c.allowed(ctx))
	defer cancel()
	var err error
	if c.cluster, err = findCluster(ctx, addresses, options.TLS); err != nil {
		return nil, err
	}
	return c, nil
}

// Close ends the calls that are still open with [ErrClosed], or [ErrOutcomeUnknown] if they may have run.
func (c *Client) Close() error {
	c.closing.Do(func() {
		close(c.closed)
		c.cluster.close()
	})
	return nil
}

// Execute runs the operations atomically, and at most once however often they must be sent.
func (c *Client) Execute(ctx context.Context, account string, ops ...Op) (Committed, error) {
	reply, err := c.send(ctx, account, ops...)
	if err != nil {
		return Committed{}, err
	}
	results := each(reply.GetDone().Results, resultOf)
	return Committed{Results: results, Version: reply.Version, Time: Time(reply.Time)}, nil
}

// Transact runs up to 16 legs: all or nothing, and at most once. Each account's statement shows the memo.
//
// Put the least busy account first. The legs either write, with no Get or Scan, or only read.
func (c *Client) Transact(ctx context.Context, legs []Leg, memo string) (Transacted, error) {
	if len(legs) == 0 {
		return Transacted{}, because(ErrInvalid, "a transaction needs a leg")
	}
	transact := &wire.Transact{Memo: []byte(memo)}
	op := Op{wire: &wire.Op{Kind: &wire.Op_Transact{Transact: transact}}}
	for _, leg := range legs {
		ops, writes := encodeOps(leg.Ops)
		transact.Legs = append(transact.Legs, &wire.Leg{Account: []byte(leg.Account), Ops: ops, Currency: leg.Currency})
		op.writes = op.writes || writes
	}
	reply, err := c.send(ctx, legs[0].Account, op)
	if err != nil {
		return Transacted{}, err
	}
	results := func(leg *wire.LegResult) []Result { return each(leg.Results, resultOf) }
	return Transacted{Time: Time(reply.Time), Legs: each(reply.GetDone().Results[0].Legs, results)}, nil
}

// Get reads one key.
func (c *Client) Get(ctx context.Context, account, key string) (Value, error) {
	result, err := c.executeOne(ctx, account, Get(key))
	return result.Value, err
}

// Put sets one key.
func (c *Client) Put(ctx context.Context, account, key, value string) error {
	_, err := c.send(ctx, account, Put(key, value))
	return err
}

// Add adds to one number, and returns the sum.
func (c *Client) Add(ctx context.Context, account, key string, delta int64) (int64, error) {
	result, err := c.executeOne(ctx, account, Add(key, delta))
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(result.Value.Data, 10, 64)
}

// Scan iterates over every key in the range, and fetches them a page at a time.
// Each page shows a moment of its own. An error is the last item.
func (c *Client) Scan(ctx context.Context, account string, keys Range) func(yield func(Entry, error) bool) {
	return paged(keys, func(rest *Range) ([]Entry, bool, error) {
		page, err := c.executeOne(ctx, account, Scan(*rest, pageEntries))
		if len(page.Entries) == 0 {
			return nil, false, err
		}
		if last := page.Entries[len(page.Entries)-1].Key; rest.Reverse {
			rest.End = last
		} else {
			rest.Start = last + "\x00"
		}
		return page.Entries, page.More, nil
	})
}

func (c *Client) executeOne(ctx context.Context, account string, op Op) (Result, error) {
	committed, err := c.Execute(ctx, account, op)
	if err != nil {
		return Result{}, err
	}
	return committed.Results[0], nil
}

// paged iterates over the items of each page. Each fetch narrows what is left.
func paged[Rest, Item any](all Rest, fetch func(*Rest) (page []Item, more bool, err error)) func(func(Item, error) bool) {
	return func(yield func(Item, error) bool) {
		for rest := all; ; {
			page, more, err := fetch(&rest)
			if err != nil {
				var none Item
				yield(none, err)
				return
			}
			for _, item := range page {
				if !yield(item, nil) {
					return
				}
			}
			if !more {
				return
			}
		}
	}
}
