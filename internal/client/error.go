package client

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/spent"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Code says what kind of failure an Error is.
type Code string

// The codes.
const (
	CodeNotFound       Code = "not_found"
	CodeCheckFailed    Code = "check_failed"
	CodeUnavailable    Code = "unavailable"
	CodeOutcomeUnknown Code = "outcome_unknown"
	CodeInvalid        Code = "invalid"
	CodeTooLarge       Code = "too_large"
	CodeDenied         Code = "denied"
	CodeFull           Code = "full"
)

// ErrIDExpired, as an Error's Cause, means that the request id is too old for its outcome to be known.
var ErrIDExpired = errors.New("the request id has expired")

// ErrCardEnded, as an Error's Cause, means that voters no longer take the sender's card, and so tell it nothing of its request ids.
var ErrCardEnded = errors.New("the card has expired or been revoked")

// Error is a request's failure. Only CodeOutcomeUnknown leaves open whether anything changed.
type Error struct {
	Code    Code
	Message string
	// Reason is CodeFull or CodeTooLarge if the ring had no room. Where the Code is CodeOutcomeUnknown, that speaks
	// only of this call: no arc remembers it, so another sending of the request id may yet find room.
	Reason Code
	// RequestID is what to retry a write with.
	RequestID string
	// Arc is where the request got stuck, and Answered how many of its Voters showed life.
	Arc              string
	Answered, Voters int
	// Cause is the context's error, if that ended the request, or one of this package's Err values.
	Cause error
	// Spent says where the call's time went. It is zero if the call was refused at once, or was cancelled.
	Spent spent.Call `json:"-"`
}

func (e *Error) Error() string {
	text := string(e.Code)
	if e.Message != "" {
		text += ": " + e.Message
	}
	if e.Retryable() && e.RequestID != "" {
		text += fmt.Sprintf("; retry with request id %s", e.RequestID)
	}
	return text
}

// Is makes errors with the same code match.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}

func (e *Error) Unwrap() error { return e.Cause }

// Retryable reports whether the same request, with the same request id, may yet succeed.
func (e *Error) Retryable() bool {
	return e.Code == CodeUnavailable || e.Code == CodeOutcomeUnknown && e.Reason == "" && !errors.Is(e.Cause, ErrIDExpired) && !errors.Is(e.Cause, ErrCardEnded)
}

// ErrClosed, as an Error's Cause, means that the client has been closed.
var ErrClosed = errors.New("the client is closed")

// Errorf makes an Error.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// stuck says how far a request had come when its time ran out.
func stuck(code Code, p courier.Progress) *Error {
	if !p.Located {
		return Errorf(code, "no peer that holds the key could be found (0 voters answered); check the network and the app's peer addresses")
	}
	cause := "gave no proved answer in time"
	switch {
	case p.Overloaded:
		cause = "is overloaded"
	case p.Out && p.Answered >= p.Need && p.Why != "":
		cause = fmt.Sprintf("has no super-majority that will sign (a voter says %.120q)", p.Why)
	case p.Out:
		cause = "has no super-majority"
	}
	e := Errorf(code, "arc %s %s: %d of %d voters answered, and %d must sign", p.Arc, cause, p.Answered, p.Voters, p.Need)
	e.Arc, e.Answered, e.Voters = p.Arc.String(), p.Answered, p.Voters
	return e
}

var refusalCodes = map[wire.Reason]Code{
	wire.ReasonInvalid: CodeInvalid, wire.ReasonTooLarge: CodeTooLarge,
	wire.ReasonDenied: CodeDenied, wire.ReasonFull: CodeFull, wire.ReasonNoQuorum: CodeUnavailable,
}

// refused quotes the detail, which is a stranger's text on its way to a terminal.
func refused(r *wire.Refusal) *Error {
	return Errorf(refusalCodes[r.Reason], "the voters refused the request: %.200q", r.Detail)
}

// harmless cuts short what peers may have written, and quotes it if it could act on a terminal.
func harmless(detail string) string {
	if strings.ContainsFunc(detail, func(r rune) bool { return !strconv.IsPrint(r) || r == utf8.RuneError }) {
		return fmt.Sprintf("%.300q", detail)
	}
	return fmt.Sprintf("%.300s", detail)
}
