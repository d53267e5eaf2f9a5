package roster

import (
	"errors"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The refusals that depend on no request.
var (
	ErrNoQuorum   = &txn.Rejection{Reason: wire.ReasonNoQuorum, Detail: "this peer cannot reach a super-majority of the cohort"}
	ErrOverloaded = &txn.Rejection{Reason: wire.ReasonOverloaded, Detail: "the arc has too many requests waiting"}
)

// Refuse tells a client why its requests were not taken, if the error is a *txn.Rejection.
func (r *Roster) Refuse(to host.Addr, requests []wire.Hash, err error) {
	var rejection *txn.Rejection
	if errors.As(err, &rejection) {
		if rejection.Reason == wire.ReasonOverloaded {
			r.Spent.Refused(len(requests))
		}
		r.Host.Send(to, &wire.Refusal{
			Cohort: r.Cohort.ID, Requests: requests, Reason: rejection.Reason, Detail: rejection.Detail,
			Reachable: uint8(r.Reachable()),
		})
	}
}

// RefuseRead is Refuse for all of a message's queries.
func (r *Roster) RefuseRead(to host.Addr, read *wire.Read, err error) {
	hashes := make([]wire.Hash, len(read.Queries))
	for i := range read.Queries {
		hashes[i] = read.Queries[i].Hash()
	}
	r.Refuse(to, hashes, err)
}

// Outbox groups items by client, in an order that does not depend on a map.
type Outbox[T any] struct {
	Clients []host.Addr
	Items   [][]T
	index   map[host.Addr]int
}

// Add appends to a client's items.
func (o *Outbox[T]) Add(client host.Addr, item T) {
	i, ok := o.index[client]
	if !ok {
		if o.index == nil {
			o.index = map[host.Addr]int{}
		}
		i = len(o.Clients)
		o.index[client] = i
		o.Clients, o.Items = append(o.Clients, client), append(o.Items, nil)
	}
	o.Items[i] = append(o.Items[i], item)
}
