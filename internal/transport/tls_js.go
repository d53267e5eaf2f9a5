package transport

import (
	"context"
	"errors"

	"github.com/lanternfield/ringcohort/internal/host"
)

// A web page reaches peers only by their doors. TLS would add a quarter to its download.

type certificate struct{}

func (l *Loop) certify() { l.certificate = certificate{} }

func (*Loop) shakeTLS(context.Context, *connection, *host.Addr, []string) error {
	return errors.ErrUnsupported
}
