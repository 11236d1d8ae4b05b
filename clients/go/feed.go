package quillmark

import (
	"context"
	"fmt"
	"math"
	"math/bits"
	"time"

	wire "example.com/quillmark/quillmarkv1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	feedSilence = 3 * time.Second // A node sends a batch every second.
	supplanted  = "only another cluster answers at these addresses, as after a restore; " +
		"reconcile, and begin again with a new client and no cursor"
)

// Every other node would say the same.
var finalForFeed = map[codes.Code]error{
	codes.OutOfRange:         ErrTooOld,
	codes.FailedPrecondition: ErrCursorVoid,
	codes.InvalidArgument:    ErrInvalid,
	codes.PermissionDenied:   ErrDenied,
}

// Feed says which changes to follow. The zero Feed is all of them, for ever.
type Feed struct {
	After   Time   // Only later changes.
	Cursor  []byte // That of a [Batch]. It takes the place of After.
	Through Time   // If not 0, the feed ends once every change up to this time has come.
	// If Shares is not 0, only the accounts in one of so many equal shares. Share 0 is the last.
	Share, Shares uint64
}

// Batch is some changes, or none. A change may come again, and each account's come in order.
type Batch struct {
	Changes   []Change
	Watermark Time   // Every change up to this time has now come.
	Cursor    []byte // Store it once the changes are dealt with.
}

// Follow iterates over every change at least once, until the context ends. It goes on at another node
// whenever a stream breaks, unless none has got further for [Options.Timeout]. An error is the last item.
func (c *Client) Follow(ctx context.Context, feed Feed) func(yield func(Batch, error) bool) {
	return func(yield func(Batch, error) bool) {
		request, err := feed.request()
		if err == nil {
			err = (&follower{client: c, request: request, silence: feedSilence, yield: yield}).run(ctx)
		}
		if err != nil {
			yield(Batch{}, err)
		}
	}
}

func (f Feed) request() (*wire.FollowRequest, error) {
	if f.Share > f.Shares {
		return nil, because(ErrInvalid, fmt.Sprintf("there is no share %d of %d", f.Share, f.Shares))
	}
	request := &wire.FollowRequest{Start: &wire.FollowRequest_After{After: uint64(f.After)}, Through: uint64(f.Through)}
	if len(f.Cursor) > 0 {
		request.Start = &wire.FollowRequest_Cursor{Cursor: f.Cursor}
	}
	if f.Shares > 0 {
		firstOf := func(place uint64) uint64 {
			hash, _ := bits.Div64(place, f.Shares-1, f.Shares)
			return hash
		}
		place, last := f.Shares-1, uint64(math.MaxUint64)
		if f.Share%f.Shares != 0 {
			place, last = f.Share-1, firstOf(f.Share)-1
		}
		request.FirstHash, request.LastHash = firstOf(place), &last
	}
	return request, nil
}

// follower is a feed that is being read.
type follower struct {
	client    *Client
	request   *wire.FollowRequest // With the last batch's cursor.
	silence   time.Duration
	yield     func(Batch, error) bool
	watermark Time
	// It lasts until the watermark rises, since a node that is cut off still sends some batches.
	search *feedSearch
}

// feedSearch is for a node that gives the feed. It goes round all of them.
type feedSearch struct {
	end                          time.Time
	tried                        map[*node]bool
	hasMetMember, hasMetStranger bool
}

func (f *follower) searching() *feedSearch {
	if f.search == nil {
		f.search = &feedSearch{end: time.Now().Add(f.client.timeout), tried: map[*node]bool{}}
	}
	return f.search
}

func (f *follower) run(ctx context.Context) error {
	for why, pause := "none is connected", time.Duration(0); ; {
		select {
		case <-f.client.closed:
			return because(ErrClosed, "Close was called")
		case <-ctx.Done():
			return interrupted{because(ErrNotRun, "the feed's context has ended"), ctx.Err()}
		case <-time.After(pause):
		}
		search := f.searching()
		n := f.client.cluster.next(search.tried)
		if pause = 0; n == nil {
			isLate, hasTriedAll := time.Now().After(search.end), len(search.tried) == len(f.client.cluster.nodes)
			if search.hasMetStranger && !search.hasMetMember && (isLate || hasTriedAll) {
				return because(ErrCursorVoid, supplanted)
			}
			if isLate {
				return because(ErrNotRun, "no node gives the feed: "+why)
			}
			search.tried, pause = map[*node]bool{}, askingPause
			continue
		}
		hasAnswered, isStranger, failure := f.read(ctx, n)
		if failure == nil {
			return nil
		}
		why = status.Convert(failure).Message()
		if kind := finalForFeed[status.Code(failure)]; kind != nil && !isStranger {
			return because(kind, why)
		}
		n.shun()
		search = f.searching()
		search.tried[n] = true
		search.hasMetMember = search.hasMetMember || hasAnswered && !isStranger
		search.hasMetStranger = search.hasMetStranger || isStranger
	}
}

// read passes on one node's batches. Without a failure, the feed is over or its caller has had enough.
func (f *follower) read(ctx context.Context, n *node) (hasAnswered, isStranger bool, failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(f.silence, cancel)
	defer watchdog.Stop()
	named := grpc.PerRPCCredentials(&headers{cluster: f.client.cluster.name})
	stream, failure := n.connection.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, "/quillmark.v1.Changes/Follow", named)
	if failure != nil {
		return false, false, failure
	}
	// If either of these fails, the first read says why.
	stream.SendMsg(f.request)
	stream.CloseSend()
	for {
		batch := new(wire.ChangeBatch)
		failure = stream.RecvMsg(batch)
		if !watchdog.Stop() {
			// Over a slow link, one batch may take longer than that.
			f.silence = shorter(2*f.silence, f.client.timeout+feedSilence)
		}
		if failure != nil {
			return true, len(stream.Trailer().Get(clusterHeader)) > 0, failure
		}
		if Time(batch.Watermark) > f.watermark {
			f.watermark, f.search = Time(batch.Watermark), nil
		}
		f.request.Start = &wire.FollowRequest_Cursor{Cursor: batch.Cursor}
		wantsMore := f.yield(Batch{each(batch.Changes, changeOf), Time(batch.Watermark), append([]byte{}, batch.Cursor...)}, nil)
		if through := f.request.Through; !wantsMore || through != 0 && through <= batch.Watermark {
			return true, false, nil
		}
		watchdog.Reset(f.silence)
	}
}
