package quillmark

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"time"

	wire "example.com/quillmark/quillmarkv1"
)

// State says which changes of its balance an account with rules takes.
type State = wire.AccountState

// The states of an account.
const (
	StateOpen     = wire.AccountState_ACCOUNT_STATE_OPEN
	StateNoDebits = wire.AccountState_ACCOUNT_STATE_NO_DEBITS // It takes only credits.
	StateFrozen   = wire.AccountState_ACCOUNT_STATE_FROZEN    // Its balance cannot change.
	StateClosed   = wire.AccountState_ACCOUNT_STATE_CLOSED    // The same, and it is empty.
)

// Account is an account's rules and its money, at one instant.
type Account struct {
	Currency string
	State    State
	Floor    int64 // Or [NoFloor].
	Balance  int64
	Held     int64 // The part of the balance that open holds have reserved.
}

// Hold is a part of a balance that no debit can spend.
type Hold struct {
	Account  string
	ID       string // An account uses each only once.
	Amount   int64
	Currency string
	Lifetime time.Duration // It expires by itself after this long.
}

// OpenAccount gives an account rules. It runs only in a leg, as do the next four.
func OpenAccount(currency string, floor int64) Op {
	open := &wire.OpenAccount{Currency: currency, Floor: optionalFloor(floor)}
	return Op{wire: &wire.Op{Kind: &wire.Op_OpenAccount{OpenAccount: open}}, writes: true}
}

// SetState changes an account's state. Only an empty account can be closed.
func SetState(state State) Op {
	return setRules(&wire.SetRules{State: state})
}

// SetFloor changes an account's floor, which may be [NoFloor].
func SetFloor(floor int64) Op {
	return setRules(&wire.SetRules{Floor: optionalFloor(floor), NoFloor: floor == NoFloor})
}

// PlaceHold reserves a part of the balance. Its leg must name the currency.
func PlaceHold(id string, amount int64, lifetime time.Duration) Op {
	// A negative lifetime becomes one that is too long, and so is refused too.
	hold := &wire.Hold{Id: []byte(id), Amount: amount, LifetimeNanos: uint64(lifetime)}
	return Op{wire: &wire.Op{Kind: &wire.Op_Hold{Hold: hold}}, writes: true}
}

// Release frees an amount of a hold for a debit that follows, or with 0 voids the hold.
func Release(id string, amount int64, keepRest bool) Op {
	release := &wire.Release{Id: []byte(id), Amount: amount, KeepRest: keepRest}
	return Op{wire: &wire.Op{Kind: &wire.Op_Release{Release: release}}, writes: true}
}

// OpenAccount gives an account rules, which the servers then enforce against every caller.
// Debits and holds must leave it the floor, unless that is [NoFloor].
// It is safe to repeat, and needs a certificate that may set rules.
func (c *Client) OpenAccount(ctx context.Context, account, currency string, floor int64) error {
	return c.SetRules(ctx, account, OpenAccount(currency, floor))
}

// SetRules makes the changes of [SetState] and [SetFloor] together. It needs the same certificate.
func (c *Client) SetRules(ctx context.Context, account string, changes ...Op) error {
	_, err := c.Transact(ctx, []Leg{{Account: account, Ops: changes}}, "")
	return err
}

// Account reads an account's rules and its money. It is nil if the account has no rules.
func (c *Client) Account(ctx context.Context, account string) (*Account, error) {
	op := Op{wire: &wire.Op{Kind: &wire.Op_GetAccount{GetAccount: &wire.GetAccount{}}}}
	reply, err := c.send(ctx, account, op)
	if reason, _ := declined(err); reason == NoRules {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	it := reply.GetDone().Results[0].Account
	found := &Account{Currency: it.Currency, State: it.State, Floor: NoFloor, Balance: it.Balance, Held: it.Held}
	if it.Floor != nil {
		found.Floor = *it.Floor
	}
	return found, nil
}

// Hold reserves money until a [Transfer] captures it, it is voided, or its lifetime is over.
// A repeat succeeds, and changes nothing, while that hold is open.
func (c *Client) Hold(ctx context.Context, h Hold) error {
	leg := Leg{Account: h.Account, Currency: h.Currency, Ops: []Op{PlaceHold(h.ID, h.Amount, h.Lifetime)}}
	_, err := c.Transact(ctx, []Leg{leg}, "")
	switch reason, current := declined(err); {
	case reason == BelowFloor:
		return insufficientFunds(current)
	case reason == HoldExists && strings.HasPrefix(current, "open "+strconv.FormatInt(h.Amount, 10)+" "):
		// A repeat is recognised before the currency is checked.
		if found, failure := c.Account(ctx, h.Account); failure != nil || found != nil && found.Currency == h.Currency {
			return failure
		}
	}
	return err
}

// Void frees what is left of a hold.
// It succeeds too if that was voided before or has expired, but not if a capture ended it.
func (c *Client) Void(ctx context.Context, account, id string) error {
	_, err := c.Transact(ctx, []Leg{{Account: account, Ops: []Op{Release(id, 0, false)}}}, "")
	reason, current := declined(err)
	if reason == HoldExpired || reason == HoldEnded && strings.HasPrefix(current, "voided ") {
		return nil
	}
	return err
}

func setRules(change *wire.SetRules) Op {
	return Op{wire: &wire.Op{Kind: &wire.Op_SetRules{SetRules: change}}, writes: true}
}

func optionalFloor(floor int64) *int64 {
	if floor == NoFloor {
		return nil
	}
	return &floor
}

// declined gives the reason for an [AbortedError] and what was found, and zero values for any other.
func declined(err error) (reason AbortReason, current string) {
	var aborted *AbortedError
	if errors.As(err, &aborted) {
		return aborted.Reason, aborted.Current.Data
	}
	return reason, current
}
