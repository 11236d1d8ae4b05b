package quillmark

import wire "example.com/quillmark/quillmarkv1"

// Op is one operation on an account.
type Op struct {
	wire   *wire.Op
	writes bool
}

// Get reads a key.
func Get(key string) Op {
	return Op{wire: &wire.Op{Kind: &wire.Op_Get{Get: &wire.Get{Key: []byte(key)}}}}
}

// Put sets a key.
func Put(key, value string) Op {
	put := &wire.Put{Key: []byte(key), Value: []byte(value)}
	return Op{wire: &wire.Op{Kind: &wire.Op_Put{Put: put}}, writes: true}
}

// Delete removes a key.
func Delete(key string) Op {
	remove := &wire.Delete{Key: []byte(key)}
	return Op{wire: &wire.Op{Kind: &wire.Op_Delete{Delete: remove}}, writes: true}
}

// Add adds to a number. A missing key counts as 0.
func Add(key string, delta int64) Op {
	add := &wire.Add{Key: []byte(key), Delta: delta}
	return Op{wire: &wire.Op{Kind: &wire.Op_Add{Add: add}}, writes: true}
}

// AddWithFloor is like [Add], but aborts the request if the sum would be below floor.
func AddWithFloor(key string, delta, floor int64) Op {
	op := Add(key, delta)
	op.wire.GetAdd().Floor = &floor
	return op
}

// Expect aborts the request unless the key holds value.
func Expect(key, value string) Op {
	op := ExpectMissing(key)
	op.wire.GetExpect().Value = []byte(value) // This is not nil, even if it is empty.
	return op
}

// ExpectMissing aborts the request unless the key is missing.
func ExpectMissing(key string) Op {
	return Op{wire: &wire.Op{Kind: &wire.Op_Expect{Expect: &wire.Expect{Key: []byte(key)}}}}
}

// Range is the keys in [Start, End). The zero Range is all of them.
type Range struct {
	Start   string
	End     string // Empty, it is no bound.
	Reverse bool   // Descending, from the last key before End.
}

// Scan reads up to limit keys, or 100 if that is 0. The node may stop sooner, and then sets More.
func Scan(keys Range, limit uint32) Op {
	scan := &wire.Scan{Start: []byte(keys.Start), End: []byte(keys.End), Limit: limit, Reverse: keys.Reverse}
	return Op{wire: &wire.Op{Kind: &wire.Op_Scan{Scan: scan}}}
}

// Leg is the operations on one account of a transaction.
type Leg struct {
	Account  string
	Ops      []Op
	Currency string // The account's, if it has rules and the operations change its balance.
}

// Value is what a key holds, if it exists.
type Value struct {
	Data   string
	Exists bool
}

// Entry is a key that a scan has found.
type Entry struct {
	Key, Value string
}

// Result is what one operation returned.
type Result struct {
	Value   Value   // Of a Get, or the sum of an Add.
	Entries []Entry // Of a Scan.
	More    bool    // Whether the Scan's range has further keys.
}

// Committed says that every operation ran, and that what they wrote is durable on a majority.
type Committed struct {
	Results []Result
	Version uint64 // It rises by one with each write to the account's group.
	Time    Time   // That of a write, or of what a read saw.
}

// Transacted says that a transaction ran in all its accounts.
type Transacted struct {
	Time Time
	Legs [][]Result // The results of each leg if it only read, and otherwise none.
}

func encodeOps(ops []Op) (encoded []*wire.Op, writes bool) {
	encoded = make([]*wire.Op, len(ops))
	for i, op := range ops {
		encoded[i], writes = op.wire, writes || op.writes
	}
	return encoded, writes
}

func valueOf(data []byte) Value {
	return Value{Data: string(data), Exists: data != nil}
}

func resultOf(result *wire.OpResult) Result {
	entry := func(it *wire.Entry) Entry { return Entry{Key: string(it.Key), Value: string(it.Value)} }
	return Result{Value: valueOf(result.Value), Entries: each(result.Entries, entry), More: result.More}
}

func each[From, To any](items []From, convert func(From) To) []To {
	converted := make([]To, len(items))
	for i, item := range items {
		converted[i] = convert(item)
	}
	return converted
}
