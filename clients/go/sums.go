package quillmark

import (
	"context"
	"math/big"

	wire "example.com/quillmark/quillmarkv1"
)

// SumOf says what to add up. The zero SumOf is every account's balance, now.
type SumOf struct {
	Prefix string // Only the accounts whose names begin with this.
	Key    string // If empty, "balance".
	At     Time   // To sum further prefixes at the same cut, give the first one's time.
}

// Sums are what a key adds up to at one cut.
type Sums struct {
	Time       Time
	Currencies []CurrencySum // They ascend.
}

// CurrencySum is what a key adds up to in one currency.
type CurrencySum struct {
	Currency string // Empty for the accounts without rules, and for any key but "balance".
	Sum      *big.Int
	Accounts uint64 // How many held the key.
}

// Sum has the nodes add up a key at one cut, for each currency. A large ledger takes several calls.
func (c *Client) Sum(ctx context.Context, of SumOf) (Sums, error) {
	for token := []byte(nil); ; {
		request := &wire.SumRequest{Prefix: []byte(of.Prefix), Key: []byte(of.Key), Time: uint64(of.At), PageToken: token}
		reply, err := askAny[wire.SumReply](ctx, c, "Accounts/Sum", request)
		if err != nil {
			return Sums{}, err
		}
		if token = reply.NextPageToken; len(token) == 0 {
			return Sums{Time: Time(reply.Time), Currencies: each(reply.Sums, currencySumOf)}, nil
		}
	}
}

func currencySumOf(it *wire.CurrencySum) CurrencySum {
	sum, _ := new(big.Int).SetString(it.Sum, 10)
	return CurrencySum{Currency: it.Currency, Sum: sum, Accounts: it.Accounts}
}
