package quillmark

import (
	"context"
	"time"
)

const askingPause = 50 * time.Millisecond

type answer[Reply any] struct {
	node    *node
	reply   *Reply
	refused *refusal
}

// askAny makes a call that changes nothing, and that any node can answer. It asks one node after another,
// and a further one too after each quarter of the time.
func askAny[Reply any](ctx context.Context, c *Client, method string, request any) (*Reply, error) {
	allowed := c.allowed(ctx)
	ctx, cancel := context.WithTimeout(ctx, allowed)
	defer cancel()
	open, answers := map[*node]bool{}, make(chan answer[Reply], len(c.cluster.nodes))
	wait, why := time.Duration(0), ""
	for {
		select {
		case <-c.closed:
			return nil, because(ErrClosed, "Close was called")
		case <-ctx.Done():
			return nil, interrupted{because(ErrNotRun, "no node answered in time"+why), ctx.Err()}
		case it := <-answers:
			if it.refused == nil {
				return it.reply, nil
			}
			if kind := final[it.refused.reason]; kind != nil {
				return nil, because(kind, it.refused.message)
			}
			delete(open, it.node)
			wait, why = askingPause, "; "+it.refused.message
		case <-time.After(wait):
			for silent := range open {
				silent.shun()
			}
			wait = askingPause
			if n := c.cluster.next(open); n != nil {
				open[n], wait = true, allowed/4
				go func() {
					reply := new(Reply)
					answers <- answer[Reply]{n, reply, n.call(ctx, "/quillmark.v1."+method, c.cluster.name, request, reply)}
				}()
			}
		}
	}
}
