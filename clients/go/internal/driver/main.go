// Driver makes the calls of the conformance test: see crates/cli/tests/black_box/conformance/driver.rs.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"
	"unicode/utf8"

	"example.com/quillmark"
)

type list = []any

var client *quillmark.Client

var states = map[string]quillmark.State{"open": quillmark.StateOpen, "frozen": quillmark.StateFrozen}

func main() {
	input, output := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	var writing sync.Mutex
	for {
		var line list
		if input.Decode(&line) != nil {
			return
		}
		go func() {
			outcome := map[string]any{"id": line[0]}
			if ok, err := obey(context.Background(), line[2], line[3:]); err != nil {
				outcome["error"], outcome["message"] = failure(err), err.Error()
			} else if !line[1].(bool) {
				outcome["ok"] = ok
			}
			writing.Lock()
			defer writing.Unlock()
			output.Encode(outcome)
		}()
	}
}

func obey(ctx context.Context, name any, it list) (_ any, err error) {
	switch name {
	case "connect":
		if client != nil {
			client.Close()
		}
		options := quillmark.Options{Timeout: time.Duration(it[1].(float64)) * time.Millisecond}
		if it[2] != nil {
			if options.TLS, err = quillmark.LoadTLS(data(it[2]), "client"); err != nil {
				return nil, err
			}
		}
		client, err = quillmark.Connect(ctx, each(items(it[0]), data), options)
		return nil, err
	case "get":
		found, err := client.Get(ctx, data(it[0]), data(it[1]))
		return value(found), err
	case "get_at":
		found, err := client.GetAt(ctx, data(it[0]), data(it[1]), quillmark.Time(number(it[2])))
		return value(found), err
	case "put":
		return nil, client.Put(ctx, data(it[0]), data(it[1]), data(it[2]))
	case "add":
		sum, err := client.Add(ctx, data(it[0]), data(it[1]), number(it[2]))
		return fmt.Sprint(sum), err
	case "execute":
		done, err := client.Execute(ctx, data(it[0]), leg(it).Ops...)
		return results(done.Results), err
	case "transact":
		done, err := client.Transact(ctx, each(items(it[0]), leg), data(it[1]))
		return each(done.Legs, results), err
	case "transfer":
		paid, err := client.Transfer(ctx, transfer(it, it[4].(map[string]any)))
		if paid.Earlier {
			return nil, err
		}
		return fmt.Sprint(paid.Time), err
	case "repeat":
		paid, err := client.Transfer(ctx, transfer(it, nil))
		return fmt.Sprint(paid.Time), err
	case "payment":
		found, err := client.Payment(ctx, data(it[0]), data(it[1]))
		return payment(found), err
	case "sum":
		found, err := client.Sum(ctx, quillmark.SumOf{Prefix: data(it[0]), Key: data(it[1]), At: quillmark.Time(number(it[2]))})
		one := func(it quillmark.CurrencySum) any { return list{it.Currency, it.Sum.String(), it.Accounts} }
		return list{fmt.Sprint(found.Time), each(found.Currencies, one)}, err
	case "now":
		now, err := client.Now(ctx)
		return fmt.Sprint(now), err
	case "accounts":
		return collect(client.Accounts(ctx), plain)
	case "follow":
		return follow(ctx, it)
	case "open_account":
		return nil, client.OpenAccount(ctx, data(it[0]), data(it[1]), floor(it[2]))
	case "set_state":
		return nil, client.SetRules(ctx, data(it[0]), quillmark.SetState(states[data(it[1])]))
	case "set_floor":
		return nil, client.SetRules(ctx, data(it[0]), quillmark.SetFloor(floor(it[1])))
	case "account":
		found, err := client.Account(ctx, data(it[0]))
		return account(found), err
	case "hold":
		hold := quillmark.Hold{Account: data(it[0]), ID: data(it[1]), Amount: number(it[2]), Currency: data(it[3])}
		hold.Lifetime = time.Duration(it[4].(float64)) * time.Millisecond
		return nil, client.Hold(ctx, hold)
	case "void":
		return nil, client.Void(ctx, data(it[0]), data(it[1]))
	case "scan":
		keys := quillmark.Range{Start: data(it[1]), End: data(it[2]), Reverse: it[3].(bool)}
		return collect(client.Scan(ctx, data(it[0]), keys), entry)
	default:
		after, through := quillmark.Time(number(it[1])), quillmark.Time(number(it[2]))
		period := quillmark.Period{After: after, Through: through, Reverse: it[3].(bool)}
		return collect(client.Statement(ctx, data(it[0]), period), change)
	}
}

func follow(ctx context.Context, it list) (_ any, failure error) {
	feed := quillmark.Feed{Through: quillmark.Time(number(it[1])), Share: uint64(it[2].(float64)), Shares: uint64(it[3].(float64))}
	if _, isTime := it[0].(string); isTime {
		feed.After = quillmark.Time(number(it[0]))
	} else {
		feed.Cursor = []byte(data(it[0]))
	}
	names, cursor := list{}, []byte{}
	client.Follow(ctx, feed)(func(batch quillmark.Batch, err error) bool {
		names = append(names, each(batch.Changes, func(it quillmark.Change) any { return plain(it.Account) })...)
		cursor, failure = batch.Cursor, err
		return true
	})
	return list{names, each(cursor, func(it byte) int { return int(it) })}, failure
}

func transfer(it list, more map[string]any) quillmark.Transfer {
	t := quillmark.Transfer{Key: data(it[0]), Payer: data(it[1]), Payee: data(it[2]), Amount: number(it[3])}
	t.Floor, t.Memo, t.Also = number(more["floor"]), data(more["memo"]), each(items(more["also"]), leg)
	if floor, isSet := more["floor"]; isSet && floor == nil {
		t.Floor = quillmark.NoFloor
	}
	for _, fee := range each(items(more["fees"]), items) {
		t.Fees = append(t.Fees, quillmark.Fee{Account: data(fee[0]), Amount: number(fee[1])})
	}
	t.Currency, t.Hold, t.KeepRest = data(more["currency"]), data(more["hold"]), more["keep_rest"] == true
	if back := items(more["in_return"]); back != nil {
		t.InReturn = &quillmark.Return{Payer: data(back[0]), Payee: data(back[1]), Amount: number(back[2]), Currency: data(back[3])}
	}
	return t
}

func payment(it *quillmark.Change) any {
	if it == nil {
		return nil
	}
	return list{fmt.Sprint(it.Time), it.Memo, it.FirstAccount, it.Caller, each(it.Legs, func(it quillmark.ChangedLeg) any {
		if it.Delta == nil {
			return list{it.Account, it.Currency, nil}
		}
		return list{it.Account, it.Currency, fmt.Sprint(*it.Delta)}
	})}
}

func floor(it any) int64 {
	if it == nil {
		return quillmark.NoFloor
	}
	return number(it)
}

func account(it *quillmark.Account) any {
	if it == nil {
		return nil
	}
	found := list{it.Currency, nil, nil, fmt.Sprint(it.Balance), fmt.Sprint(it.Held)}
	for name, state := range states {
		if state == it.State {
			found[1] = name
		}
	}
	if it.Floor != quillmark.NoFloor {
		found[2] = fmt.Sprint(it.Floor)
	}
	return found
}

func leg(it any) quillmark.Leg {
	parts := append(items(it), nil)
	return quillmark.Leg{Account: data(parts[0]), Ops: each(each(items(parts[1]), items), op), Currency: data(parts[2])}
}

func op(it list) quillmark.Op {
	switch kind, key := it[0], data(it[1]); {
	case kind == "get":
		return quillmark.Get(key)
	case kind == "put":
		return quillmark.Put(key, data(it[2]))
	case kind == "delete":
		return quillmark.Delete(key)
	case kind == "add" && it[3] == nil:
		return quillmark.Add(key, number(it[2]))
	case kind == "add":
		return quillmark.AddWithFloor(key, number(it[2]), number(it[3]))
	case kind == "expect" && it[2] == nil:
		return quillmark.ExpectMissing(key)
	case kind == "expect":
		return quillmark.Expect(key, data(it[2]))
	default:
		return quillmark.Scan(quillmark.Range{Start: key, End: data(it[2]), Reverse: it[4].(bool)}, uint32(it[3].(float64)))
	}
}

func failure(err error) list {
	switch it := err.(type) {
	case *quillmark.InsufficientFundsError:
		return list{"InsufficientFunds", fmt.Sprint(it.Balance)}
	case *quillmark.KeyReusedError:
		return list{"KeyReused", plain(it.Terms)}
	case *quillmark.AbortedError:
		return list{"Aborted", it.Reason.String(), it.Leg, it.Op, value(it.Current)}
	}
	for name, kind := range map[string]error{
		"OutcomeUnknown": quillmark.ErrOutcomeUnknown,
		"Busy":           quillmark.ErrBusy,
		"NotYet":         quillmark.ErrNotYet,
		"OtherCluster":   quillmark.ErrOtherCluster,
		"TooOld":         quillmark.ErrTooOld,
		"Invalid":        quillmark.ErrInvalid,
		"Denied":         quillmark.ErrDenied,
	} {
		if errors.Is(err, kind) {
			return list{name}
		}
	}
	if errors.Is(err, quillmark.ErrNotRun) {
		return list{"NotRun"}
	}
	return list{"Other"}
}

func results(found []quillmark.Result) any {
	return each(found, func(it quillmark.Result) any { return list{value(it.Value), each(it.Entries, entry), it.More} })
}

func entry(it quillmark.Entry) any { return list{plain(it.Key), plain(it.Value)} }

func change(it quillmark.Change) any {
	return list{fmt.Sprint(it.Time), it.Accounts, plain(it.Memo), each(it.Keys, func(it quillmark.KeyChange) any {
		if it.Delta == nil {
			return list{plain(it.Key), value(it.Value), nil}
		}
		return list{plain(it.Key), value(it.Value), fmt.Sprint(*it.Delta)}
	})}
}

func value(it quillmark.Value) any {
	if !it.Exists {
		return nil
	}
	return plain(it.Data)
}

func plain(it string) any {
	if utf8.ValidString(it) {
		return it
	}
	return each([]byte(it), func(it byte) int { return int(it) })
}

func data(it any) string {
	if text, isText := it.(string); isText {
		return text
	}
	return string(each(items(it), func(it any) byte { return byte(it.(float64)) }))
}

func number(it any) int64 {
	number, _ := strconv.ParseInt(data(it), 10, 64)
	return number
}

func items(it any) list {
	items, _ := it.(list)
	return items
}

func each[From, To any](items []From, convert func(From) To) []To {
	all := []To{}
	for _, item := range items {
		all = append(all, convert(item))
	}
	return all
}

func collect[T any](items func(func(T, error) bool), convert func(T) any) (all list, err error) {
	all = list{}
	items(func(item T, failure error) bool {
		all, err = append(all, convert(item)), failure
		return true
	})
	return all, err
}
