package ringcohort

import (
	"errors"

	"github.com/lanternfield/ringcohort/internal/client"
)

// outcomeOf decides what the caller of a failed write is told, for every front and whichever step failed. The error has the
// write's id. If that may have been sent before, an error that speaks only of this call becomes ErrOutcomeUnknown.
func outcomeOf(err error, id string, first bool) error {
	failure, ok := errors.AsType[*Error](err)
	if !ok {
		return err
	}
	told := *failure // several requests may share one
	told.RequestID = id
	if !first && (told.Code == client.CodeUnavailable || told.Reason != "" || errors.Is(told.Cause, client.ErrCardEnded)) {
		if told.Code = client.CodeOutcomeUnknown; told.Reason != "" {
			told.Message = string(told.Reason) + ": " + told.Message
		}
		told.Message = "this call changed nothing, but any other with its request id may have: " + told.Message
	}
	return &told
}
