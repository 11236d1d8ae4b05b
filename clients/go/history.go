package quillmark

import (
	"context"
	"errors"
	"math"
	"time"

	wire "example.com/quillmark/quillmarkv1"
)

// Time is a ledger time. It orders all writes, and is close to nanoseconds since 1970.
type Time uint64

const (
	// Before every write. On the wire, 0 would leave the choice of a time to the node.
	earliest    Time = 1
	pageChanges      = 1000
)

// TimeOf is the ledger time of a date, or the nearest there is to one outside 1970 to 2554. It is never 0.
func TimeOf(date time.Time) Time {
	switch seconds := date.Unix(); {
	case seconds < 0:
		return earliest
	case seconds >= math.MaxUint64/1_000_000_000:
		return math.MaxUint64
	default:
		return (Time(seconds)*1e9 + Time(date.Nanosecond())).orEarliest()
	}
}

// Date is the reverse of [TimeOf].
func (t Time) Date() time.Time {
	return time.Unix(int64(t/1e9), int64(t%1e9))
}

func (t Time) orEarliest() Time {
	if t == 0 {
		return earliest
	}
	return t
}

// Period is the times in (After, Through]. The zero Period is all that are kept, oldest first.
type Period struct {
	After   Time // If 0, from the oldest change that is kept.
	Through Time // If 0, until the first page is asked for.
	Reverse bool // The newest first.
}

// Change is what one write did to one account.
type Change struct {
	Account   string
	Time      Time
	RequestID string // With Time, it is the same in all the accounts of one transaction.
	Accounts  int    // How many the write changed.
	Memo      string
	Keys      []KeyChange

	FirstAccount string       // That of a transaction's first leg, such as the payer.
	Caller       string       // Whose certificate made the write.
	Legs         []ChangedLeg // Only the change of FirstAccount lists them.
}

// ChangedLeg is one account that a transaction changed.
type ChangedLeg struct {
	Account, Currency string
	Delta             *int64 // What was added to its balance, if that was all that was done to it.
}

// KeyChange is what one write did to one key.
type KeyChange struct {
	Key   string
	Value Value  // What it held afterwards, such as the running balance.
	Delta *int64 // What was added, if that was all that was done to it.
}

// Statement iterates over what each write in the period did to the account, and fetches a page at a time.
// All pages cover one period, which is final. An error is the last item.
func (c *Client) Statement(ctx context.Context, account string, period Period) func(yield func(Change, error) bool) {
	type remainder struct {
		Period
		lastID []byte // Not nil if the last page ended within one time.
	}
	return paged(remainder{Period: period}, func(rest *remainder) ([]Change, bool, error) {
		wanted := &wire.Statement{After: uint64(rest.After), Through: uint64(rest.Through), Reverse: rest.Reverse, Limit: pageChanges, MaySplit: true, AfterRequestId: rest.lastID}
		page, err := c.statementPage(ctx, account, wanted)
		if len(page.GetChanges()) == 0 {
			return nil, false, err
		}
		last := page.Changes[len(page.Changes)-1]
		earlier := Time(last.Time) - 1
		if rest.lastID = nil; page.IsSplit {
			earlier, rest.lastID = Time(last.Time), append([]byte{}, last.RequestId...)
		}
		if rest.Reverse {
			rest.After, rest.Through = Time(page.After).orEarliest(), earlier
		} else {
			rest.After, rest.Through = Time(last.Time), Time(page.Through)
		}
		return each(page.Changes, changeOf), page.More, nil
	})
}

// GetAt reads what a key held at a time. Any accounts that are read at one time show one cut.
func (c *Client) GetAt(ctx context.Context, account, key string, at Time) (Value, error) {
	wanted := &wire.Statement{Through: uint64(at.orEarliest()), Keys: [][]byte{[]byte(key)}}
	page, err := c.statementPage(ctx, account, wanted)
	if len(page.GetValues()) == 0 {
		return Value{}, err
	}
	return Value{Data: string(page.Values[0].Value), Exists: true}, nil
}

// lastChange is the change that gave a key its value, or nil if it has none.
func (c *Client) lastChange(ctx context.Context, account, key string) (*Change, error) {
	wanted := &wire.Statement{Keys: [][]byte{[]byte(key)}, OfKey: true, Limit: 1, Reverse: true}
	page, err := c.statementPage(ctx, account, wanted)
	if len(page.GetValues()) == 0 {
		return nil, err
	}
	if len(page.Changes) == 0 {
		return nil, because(ErrTooOld, "the key exists, but the change that wrote it has expired")
	}
	change := changeOf(page.Changes[0])
	return &change, nil
}

func (c *Client) statementPage(ctx context.Context, account string, wanted *wire.Statement) (*wire.StatementResult, error) {
	if c.isTooEarlyFor(ctx, Time(wanted.Through)) || c.isTooEarlyFor(ctx, Time(wanted.After)) {
		return nil, ErrNotYet
	}
	reply, err := c.send(ctx, account, Op{wire: &wire.Op{Kind: &wire.Op_Statement{Statement: wanted}}})
	if err == nil {
		return reply.GetDone().Results[0].Statement, nil
	}
	if now := uint64(TimeOf(time.Now())); errors.Is(err, ErrBusy) && (wanted.After > now || wanted.Through > now) {
		return nil, ErrNotYet
	}
	return nil, err
}

func changeOf(it *wire.Change) Change {
	key := func(it *wire.KeyChange) KeyChange {
		delta := it.Delta
		if delta == nil {
			delta = it.DeltaSum
		}
		return KeyChange{Key: string(it.Key), Value: valueOf(it.Value), Delta: delta}
	}
	leg := func(it *wire.ChangedLeg) ChangedLeg {
		return ChangedLeg{Account: string(it.Account), Currency: it.Currency, Delta: it.Delta}
	}
	return Change{
		Account:   string(it.Account),
		Time:      Time(it.Time),
		RequestID: string(it.RequestId),
		Accounts:  int(it.Accounts),
		Memo:      string(it.Memo),
		Keys:      each(it.Keys, key),

		FirstAccount: string(it.FirstAccount),
		Caller:       it.Caller,
		Legs:         each(it.Legs, leg),
	}
}
