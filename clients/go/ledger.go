package quillmark

import (
	"context"
	"time"

	wire "example.com/quillmark/quillmarkv1"
)

// How long the ledger's time is asked for, to see whether a statement is worth waiting for.
const presentPatience = time.Second

// Now is a ledger time for a cut, which holds every write that has been answered.
func (c *Client) Now(ctx context.Context) (Time, error) {
	reply, err := askAny[wire.NowReply](ctx, c, "Changes/Now", &wire.NowRequest{})
	return Time(reply.GetTime()), err
}

// Accounts iterates over the name of each account that holds a key from the first page to the last, once.
// An error is the last item.
func (c *Client) Accounts(ctx context.Context) func(yield func(string, error) bool) {
	return paged([]byte(nil), func(token *[]byte) ([]string, bool, error) {
		page, err := askAny[wire.ListAccountsReply](ctx, c, "Accounts/List", &wire.ListAccountsRequest{PageToken: *token})
		*token = page.GetNextPageToken()
		return each(page.GetAccounts(), func(it []byte) string { return string(it) }), len(*token) > 0, err
	})
}

// isTooEarlyFor says whether a time will not have come by the end of a call. This machine's clock may be
// behind the ledger's time, so only that can confirm it.
func (c *Client) isTooEarlyFor(ctx context.Context, asked Time) bool {
	allowed := c.allowed(ctx)
	if asked <= TimeOf(time.Now().Add(allowed)) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, shorter(presentPatience, allowed/4))
	defer cancel()
	present, err := c.Now(ctx)
	return err == nil && asked > TimeOf(present.Date().Add(allowed))
}
