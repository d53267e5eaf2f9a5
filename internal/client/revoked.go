package client

import (
	"errors"

	"github.com/lanternfield/ringcohort/internal/identity"
)

// revoked is the refusal for every request once a checkpoint has ended the client's card, or nil.
func (c *Client) revoked() *Error {
	err := c.trust.CheckStanding(&c.grant, 0)
	if !errors.Is(err, identity.ErrRevoked) {
		return nil
	}
	return &Error{Code: CodeDenied, Message: err.Error() + ": the app needs a new card from a steward, or the device one from its app", Cause: ErrCardEnded}
}

// explain gives the true cause of a silence that revocation has brought. A write that had been
// sent stays in doubt.
func (c *Client) explain(err *Error) *Error {
	revoked := c.revoked()
	if revoked == nil || !err.Retryable() {
		return err
	}
	if err.Code == CodeOutcomeUnknown {
		revoked.Code = CodeOutcomeUnknown
	}
	return revoked
}
