package quillmark

import (
	"errors"
	"fmt"
	"strconv"

	wire "example.com/quillmark/quillmarkv1"
)

// The ways in which a call can end without an answer. Test for them with [errors.Is].
// Only after ErrOutcomeUnknown may it have had an effect.
var (
	// The write may have run, or may yet. Repeat it only if it is a transfer, or a condition guards it.
	ErrOutcomeUnknown = errors.New("quillmark: the write may have run")
	// The time ran out, or the context ended. The request may be made again.
	ErrNotRun = errors.New("quillmark: not run")
	// An ErrNotRun, because the group or its node is overloaded.
	ErrBusy = fmt.Errorf("%w: too busy", ErrNotRun)
	// An ErrNotRun, because a statement or a past value was asked for a time that has not come.
	ErrNotYet = fmt.Errorf("%w: that time is still in the future", ErrNotRun)
	// An ErrNotRun, because another cluster answers at this client's addresses, as after a restore.
	ErrOtherCluster = fmt.Errorf("%w: another cluster answers", ErrNotRun)
	// History is no longer kept as far back as was asked.
	ErrTooOld = errors.New("quillmark: too old")
	// The feed's cursor is another cluster's, or an operator has changed the ledger's past.
	ErrCursorVoid = errors.New("quillmark: the cursor is void")
	// The request breaks a limit, and would be refused again.
	ErrInvalid = errors.New("quillmark: invalid")
	// This certificate does not allow the request.
	ErrDenied = errors.New("quillmark: denied")
	// The request was not run, because the client was closed.
	ErrClosed = errors.New("quillmark: the client is closed")
)

// AbortReason is the kind of condition that failed.
type AbortReason = wire.Aborted_Reason

// The reasons for an [AbortedError].
const (
	Mismatch   = wire.Aborted_MISMATCH
	BelowFloor = wire.Aborted_BELOW_FLOOR
	NotANumber = wire.Aborted_NOT_A_NUMBER
	Overflow   = wire.Aborted_OVERFLOW

	// An account's rules, or one of its holds, declined the request. Current is then their record.
	NoRules       = wire.Aborted_NO_RULES
	WrongCurrency = wire.Aborted_WRONG_CURRENCY
	NoDebits      = wire.Aborted_NO_DEBITS
	Frozen        = wire.Aborted_FROZEN
	Closed        = wire.Aborted_CLOSED
	HasRules      = wire.Aborted_HAS_RULES
	NotEmpty      = wire.Aborted_NOT_EMPTY
	NoHold        = wire.Aborted_NO_HOLD
	HoldExists    = wire.Aborted_HOLD_EXISTS
	HoldEnded     = wire.Aborted_HOLD_ENDED
	HoldExpired   = wire.Aborted_HOLD_EXPIRED
	ExceedsHold   = wire.Aborted_EXCEEDS_HOLD
)

// AbortedError says that a condition failed, so the request changed nothing.
type AbortedError struct {
	Reason  AbortReason
	Leg     int   // The index of the leg that failed, or 0 outside a transaction.
	Op      int   // The index of the operation within its leg.
	Current Value // What its key held at that point.
}

func (e *AbortedError) Error() string {
	return fmt.Sprintf("quillmark: operation %d of leg %d aborted the request: %v", e.Op, e.Leg, e.Reason)
}

// InsufficientFundsError says that a transfer or a hold would have left its payer less than the floor,
// beside what is held.
type InsufficientFundsError struct {
	Balance int64 // What the payer had.
}

func insufficientFunds(balance string) error {
	number, _ := strconv.ParseInt(balance, 10, 64) // A missing one is 0.
	return &InsufficientFundsError{Balance: number}
}

func (e *InsufficientFundsError) Error() string {
	return fmt.Sprintf("quillmark: the payer has %d, and would be left below the floor", e.Balance)
}

// KeyReusedError says that the payer has used this idempotency key for another transfer.
type KeyReusedError struct {
	Terms string // What that one paid, and to whom.
}

func (e *KeyReusedError) Error() string {
	return fmt.Sprintf("quillmark: the idempotency key belongs to another transfer: %q", e.Terms)
}

// interrupted is both one of this package's errors, and that of the context which ended the call.
type interrupted struct {
	error
	cause error
}

func (e interrupted) Unwrap() error        { return e.error }
func (e interrupted) Is(target error) bool { return target == e.cause }

func because(kind error, why string) error {
	return fmt.Errorf("%w: %s", kind, why)
}
