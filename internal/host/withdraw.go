package host

import "github.com/lanternfield/ringcohort/internal/wire"

// Withdrawer is a Host that can take a client's request back.
type Withdrawer interface {
	// Withdraw stops sending a request, as far as it can. It may arrive all the same.
	Withdraw(to Addr, request wire.Message)
}
