package quillmark

import (
	"crypto/rand"
	"sync/atomic"
	"time"

	wire "example.com/quillmark/quillmarkv1"
)

const (
	freshIDKey = "quillmark/fresh-id"
	// Only some groups may offer ids, so one that does not proves little until this long after the last offer.
	lull = time.Minute
)

// offers says when an indirect refusal last offered a fresh id, unless that is over.
//
// A write may not take such an id, since a proxy's hidden copy may have run. So after
// one, a request that cannot write goes ahead of each write, and is offered one in its place.
type offers struct{ last atomic.Pointer[time.Time] }

func (o *offers) areExpected() bool {
	return o.last.Load() != nil
}

func (o *offers) note(refused *refusal) {
	if refused.isIndirect && refused.freshID != nil {
		now := time.Now()
		o.last.Store(&now)
	}
}

// noteNone is for a request for an id that has been offered none.
func (o *offers) noteNone() {
	if last := o.last.Load(); last != nil && time.Since(*last) > lull {
		o.last.CompareAndSwap(last, nil)
	}
}

// requestForID has the group and deadline of the write, and counts as a write, but always aborts.
func requestForID(write *wire.Request) (*wire.Request, error) {
	ops, _ := encodeOps([]Op{ExpectMissing(freshIDKey), Expect(freshIDKey, "0"), Delete(freshIDKey)})
	id := make([]byte, 16)
	_, err := rand.Read(id)
	return &wire.Request{Account: write.Account, Ops: ops, DeadlineUnixMicros: write.DeadlineUnixMicros, RequestId: id}, err
}
