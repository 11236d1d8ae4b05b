package quillmark

import (
	"context"
	"fmt"
	"testing"
	"time"

	wire "example.com/quillmark/quillmarkv1"
)

func TestPaymentsToOneMerchantLeavePlacesForOthers(t *testing.T) {
	places := newPlaces()
	pay := func(payer, payee string) (func(), error) {
		legs := []*wire.Leg{{Account: []byte(payer)}, {Account: []byte(payee)}}
		op := &wire.Op{Kind: &wire.Op_Transact{Transact: &wire.Transact{Legs: legs}}}
		return places.take(context.Background(), &wire.Request{Ops: []*wire.Op{op}}, time.Now(), nil)
	}
	var open []func()
	for payer := 0; payer < 2*openCalls; payer++ {
		if giveBack, err := pay(fmt.Sprint(payer), "merchant"); err == nil {
			open = append(open, giveBack)
		} else {
			expect(t, err, ErrBusy)
		}
	}
	// The first was judged by its payer, since the merchant was no busier then.
	if len(open) != openCallsPerAccount+1 {
		t.Fatal(len(open))
	}
	giveBack, err := pay("alice", "bob")
	expect(t, err, nil)
	for _, giveBack := range append(open, giveBack) {
		giveBack()
	}
	if len(places.accounts) != 0 {
		t.Fatal(len(places.accounts))
	}
}

func TestPromptRetriesAreEarnedByAnswers(t *testing.T) {
	var budget retryBudget
	for _, expected := range []int{savedRetries, 20} {
		paid := 0
		for budget.pay() {
			paid++
		}
		if paid != expected {
			t.Fatal(paid)
		}
		for i := 0; i < 100; i++ {
			budget.earn()
		}
	}
}
