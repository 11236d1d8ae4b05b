package quillmark

import (
	"context"
	"sync"
	"time"

	wire "example.com/quillmark/quillmarkv1"
)

const (
	openCalls           = 4096
	openCallsPerAccount = 1024
	// After this a call counts only against its account, so that a stuck group holds up no other.
	stuckAfter = time.Second
	// A prompt retry costs this many calls that were answered, and so many can be saved up.
	retryPrice   = 5
	savedRetries = 256
)

// places bounds the open calls. The others wait here, unsent, which costs the cluster nothing.
// A call first waits among those of its busiest account, so no account can take all the places.
type places struct {
	shared   chan struct{}
	mutex    sync.Mutex
	accounts map[string]*line // Only those that some call names.
}

type line struct {
	open  chan struct{}
	calls int // How many name its account.
}

func newPlaces() *places {
	return &places{shared: make(chan struct{}, openCalls), accounts: map[string]*line{}}
}

// take waits for a place until lastChance, and returns what gives it back.
func (p *places) take(ctx context.Context, request *wire.Request, lastChance time.Time, closed <-chan struct{}) (func(), error) {
	names := accountsOf(request)
	own := p.join(names)
	if err := enter(ctx, own.open, lastChance, closed); err != nil {
		p.leave(names)
		return nil, err
	}
	leave := func() {
		<-own.open
		p.leave(names)
	}
	if err := enter(ctx, p.shared, lastChance, closed); err != nil {
		leave()
		return nil, err
	}
	stuck := time.AfterFunc(stuckAfter, func() { <-p.shared })
	return func() {
		if stuck.Stop() {
			<-p.shared
		}
		leave()
	}, nil
}

func enter(ctx context.Context, open chan<- struct{}, lastChance time.Time, closed <-chan struct{}) error {
	select {
	case open <- struct{}{}:
		return nil
	default:
	}
	late := time.NewTimer(time.Until(lastChance))
	defer late.Stop()
	select {
	case open <- struct{}{}:
		return nil
	case <-late.C:
		return interrupted{because(ErrBusy, "this client had more calls than it could send in time"), context.DeadlineExceeded}
	case <-ctx.Done():
		return interrupted{because(ErrNotRun, ctx.Err().Error()), ctx.Err()}
	case <-closed:
		return because(ErrClosed, "Close was called")
	}
}

func accountsOf(request *wire.Request) []string {
	if len(request.Ops) == 1 && len(request.Ops[0].GetTransact().GetLegs()) > 0 {
		return each(request.Ops[0].GetTransact().Legs, func(it *wire.Leg) string { return string(it.Account) })
	}
	return []string{string(request.Account)}
}

// join counts a call, and returns the line of its busiest account.
func (p *places) join(names []string) (busiest *line) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, name := range names {
		it := p.accounts[name]
		if it == nil {
			it = &line{open: make(chan struct{}, openCallsPerAccount)}
			p.accounts[name] = it
		}
		if it.calls++; busiest == nil || it.calls > busiest.calls {
			busiest = it
		}
	}
	return busiest
}

func (p *places) leave(names []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, name := range names {
		if p.accounts[name].calls--; p.accounts[name].calls == 0 {
			delete(p.accounts, name)
		}
	}
}

// retryBudget lets answers earn prompt retries after BUSY. Without them a call still retries, but seldom.
type retryBudget struct {
	mutex sync.Mutex
	spent int
}

func (b *retryBudget) earn() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.spent > 0 {
		b.spent--
	}
}

func (b *retryBudget) pay() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	can := b.spent+retryPrice <= savedRetries*retryPrice
	if can {
		b.spent += retryPrice
	}
	return can
}
