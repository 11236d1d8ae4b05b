package quillmark

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sort"
	"strconv"
	"strings"
)

const (
	// NoFloor is the [Transfer.Floor] that allows any overdraft.
	NoFloor int64 = math.MinInt64

	balanceKey = "balance"
	// The payer keeps each idempotency key under this, with the terms of its transfer.
	keyPrefix   = "payment/"
	maxKeyBytes = 256 - len(keyPrefix)
)

// Transfer is a payment on the key "balance". The payer pays the amount and all fees.
type Transfer struct {
	Key          string // The idempotency key. A payer pays once for each.
	Payer, Payee string
	Amount       int64
	Fees         []Fee
	Floor        int64  // The least that the payer may be left with, or [NoFloor].
	Memo         string // What the statements of all its accounts say of it, in at most 1 KiB.
	Also         []Leg  // These are part of the same transaction, and run before the money moves.

	// Accounts with rules need it, and must all have it. A Floor of 0 then leaves the floor to the payer's rules.
	Currency string
	Hold     string  // Makes it a capture of the payer's hold with this id, which must cover the fees too.
	KeepRest bool    // Keeps the rest of that hold for further captures. Otherwise it ends.
	InReturn *Return // Makes it an exchange.
}

// Return is the second half of an exchange, in which two further accounts move another currency.
type Return struct {
	Payer, Payee string
	Amount       int64
	Currency     string
}

// Fee pays a further account.
type Fee struct {
	Account string
	Amount  int64
}

// Paid says that a transfer has been made, exactly once.
type Paid struct {
	Earlier bool // An earlier call with the same key made it.
	Time    Time // Its ledger time. That of an earlier one is 0 if its history has expired, or was not read in time.
}

// Transfer moves money, unless the payer has already paid under this key.
//
// After any error, [ErrOutcomeUnknown] included, it is safe to call again with the same key, from any
// process and at any later time. A transfer that fails does not use its key up.
// It is declined with an [InsufficientFundsError], a [KeyReusedError] or an [AbortedError].
func (c *Client) Transfer(ctx context.Context, t Transfer) (Paid, error) {
	key, credits := keyPrefix+t.Key, t.credits()
	terms := t.terms(credits)
	legs, err := t.legs(credits, []Op{ExpectMissing(key), Put(key, terms)})
	if err != nil {
		return Paid{}, err
	}
	done, err := c.Transact(ctx, legs, t.Memo)
	var aborted *AbortedError
	if !errors.As(err, &aborted) {
		return Paid{Time: done.Time}, err
	}

	var earlier Value
	switch {
	case aborted.Leg > 0:
		// Of several legs that fail, any may be named. So this may be a repeat all the same.
		if earlier, err = c.Get(ctx, t.Payer, key); err != nil {
			return Paid{}, err
		}
	case aborted.Op == 0:
		earlier = aborted.Current
	case aborted.Op == len(legs[0].Ops)-1 && aborted.Reason == BelowFloor:
		return Paid{}, insufficientFunds(aborted.Current.Data)
	}
	if !earlier.Exists {
		return Paid{}, aborted
	}
	if earlier.Data != terms {
		return Paid{}, &KeyReusedError{Terms: earlier.Data}
	}
	paid := Paid{Earlier: true}
	// It is known to have been paid, which an error would hide.
	if first, _ := c.lastChange(ctx, t.Payer, key); first != nil {
		if differInCurrency(first.Legs, legs) {
			return Paid{}, &KeyReusedError{Terms: earlier.Data}
		}
		paid.Time = first.Time
	} else if differs, err := c.namesAnotherCurrency(ctx, legs); err != nil {
		return Paid{}, err
	} else if differs {
		return Paid{}, &KeyReusedError{Terms: earlier.Data}
	}
	return paid, nil
}

// namesAnotherCurrency says whether any leg's account keeps another currency than it names.
// That never changes, so no earlier transfer named it.
func (c *Client) namesAnotherCurrency(ctx context.Context, legs []Leg) (bool, error) {
	for _, leg := range legs {
		if leg.Currency == "" {
			continue
		}
		rules, err := c.Get(ctx, leg.Account, "quillmark/rules")
		if err != nil {
			return false, err
		}
		if rules.Exists && !strings.HasPrefix(rules.Data, leg.Currency+" ") {
			return true, nil
		}
	}
	return false, nil
}

// differInCurrency compares what the stored terms lack. A transfer may name no currency, as before there were rules.
func differInCurrency(first []ChangedLeg, repeat []Leg) bool {
	for _, was := range first {
		for _, is := range repeat {
			if is.Account == was.Account && was.Currency != "" && is.Currency != "" && is.Currency != was.Currency {
				return true
			}
		}
	}
	return false
}

// Payment gives the payer's change for its transfer with this idempotency key, or nil if it made none. That has
// the time, the memo, the caller and all the legs. It is [ErrTooOld] if the key has paid, but that history has expired.
func (c *Client) Payment(ctx context.Context, payer, key string) (*Change, error) {
	if err := checkKey(key); err != nil {
		return nil, err
	}
	return c.lastChange(ctx, payer, keyPrefix+key)
}

func checkKey(key string) error {
	if key == "" || len(key) > maxKeyBytes {
		return because(ErrInvalid, fmt.Sprintf("an idempotency key must be 1 to %d bytes", maxKeyBytes))
	}
	return nil
}

// credits are the payee's, and then the fees' in the order of their accounts.
func (t Transfer) credits() []Fee {
	credits := append([]Fee{{Account: t.Payee, Amount: t.Amount}}, t.Fees...)
	fees := credits[1:]
	sort.Slice(fees, func(a, b int) bool { return fees[a].Account < fees[b].Account })
	return credits
}

// legs are the payer's, which begins with the guard, then those of the credits and of an exchange, and then any others.
func (t Transfer) legs(credits []Fee, guard []Op) ([]Leg, error) {
	if err := checkKey(t.Key); err != nil {
		return nil, err
	}
	legs, places := []Leg{}, map[string]int{}
	include := func(account string, ops ...Op) {
		if _, isKnown := places[account]; !isKnown {
			places[account], legs = len(legs), append(legs, Leg{Account: account})
		}
		leg := &legs[places[account]]
		leg.Ops = append(leg.Ops, ops...)
	}
	include(t.Payer, guard...)
	var total int64
	for _, credit := range credits {
		if credit.Amount <= 0 {
			return nil, because(ErrInvalid, "an amount must be positive")
		}
		if credit.Amount > math.MaxInt64-total {
			return nil, because(ErrInvalid, "the amounts must add up to less than 2^63")
		}
		total += credit.Amount
		include(credit.Account)
	}
	if len(legs) <= len(credits) {
		return nil, because(ErrInvalid, "the payer, the payee and each fee's account must differ")
	}
	for place := range legs {
		legs[place].Currency = t.Currency
	}
	if back := t.InReturn; back != nil {
		include(back.Payer)
		include(back.Payee)
		switch {
		case back.Amount <= 0:
			return nil, because(ErrInvalid, "an amount must be positive")
		case back.Currency == "":
			return nil, because(ErrInvalid, "an exchange must name its second currency")
		case len(legs) < len(credits)+3:
			return nil, because(ErrInvalid, "the accounts of an exchange must differ")
		}
		legs[len(legs)-2].Currency, legs[len(legs)-1].Currency = back.Currency, back.Currency
	}
	for _, leg := range t.Also {
		include(leg.Account, leg.Ops...)
		if joined := &legs[places[leg.Account]]; joined.Currency == "" {
			joined.Currency = leg.Currency
		}
	}
	if t.Hold != "" {
		include(t.Payer, Release(t.Hold, total, t.KeepRest))
	} else if t.KeepRest {
		return nil, because(ErrInvalid, "only a capture can keep the rest")
	}
	if t.Currency != "" && t.Floor == 0 {
		t.Floor = NoFloor
	}
	include(t.Payer, AddWithFloor(balanceKey, -total, t.Floor))
	if back := t.InReturn; back != nil {
		include(back.Payer, Add(balanceKey, -back.Amount))
		include(back.Payee, Add(balanceKey, back.Amount))
	}
	for _, credit := range credits {
		include(credit.Account, Add(balanceKey, credit.Amount))
	}
	return legs, nil
}

var escapes = strings.NewReplacer(`\`, `\\`, `,`, `\,`)

// terms gives such as "30 to shop, 1 to fees". Every client of every release must write the same.
func (t Transfer) terms(credits []Fee) string {
	term := func(it Fee) string { return strconv.FormatInt(it.Amount, 10) + " to " + escapes.Replace(it.Account) }
	terms := each(credits, term)
	if t.Hold != "" {
		terms = append(terms, "of hold "+escapes.Replace(t.Hold))
	}
	if back := t.InReturn; back != nil {
		terms = append(terms, "for "+term(Fee{Account: back.Payee, Amount: back.Amount}), "from "+escapes.Replace(back.Payer))
	}
	return strings.Join(terms, ", ")
}
