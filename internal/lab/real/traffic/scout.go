package traffic

import (
	"context"
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/transport"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// scout is a client's courier, with its replies counted.
type scout struct {
	*courier.Courier
	// hops is how many peers in a row it took to hear of each.
	hops map[wire.Key]int
	seen record.Lookup
}

// Scout has a new client, which knows only its app file, find a position's cohort and hear it from
// a member. The caller fills in At.
func Scout(ctx context.Context, file *client.App, network transport.Network, at ring.Position) (record.Lookup, error) {
	began := time.Now()
	trust, err := identity.NewTrust(identity.Ed25519, file.Charters...)
	if err != nil {
		return record.Lookup{}, err
	}
	loop, err := transport.New(transport.Config{Trust: trust, Seed: file.Signing, Grant: &file.Grant, Network: network})
	if err != nil {
		return record.Lookup{}, err
	}
	defer loop.Close()
	found := make(chan record.Lookup, 1)
	loop.Start(func() host.Machine {
		seeds := make([]wire.Hint, len(file.Peers))
		for i, j := range loop.Rand().Perm(len(seeds)) {
			seeds[i] = file.Peers[j]
		}
		directory := lineage.NewDirectory(trust, 64)
		directory.NeedsLineage = lineage.NeverHolds
		s := &scout{hops: map[wire.Key]int{}, Courier: courier.New(courier.Config{
			Host: loop, Trust: trust, Directory: directory, Seeds: func(ring.Position) []wire.Hint { return seeds },
		})}
		s.hearOf(seeds, 1)
		s.Locate(at, true, func(d courier.Delivery) {
			proof := d.Cohort.Proof(trust, trust.Charter().Serial, wire.Hash{})
			s.seen.Found, s.seen.Took = true, time.Since(began)
			s.seen.Links, s.seen.ProofBytes = len(proof.Links), len(wire.Append(nil, proof))
			found <- s.seen
		})
		return s
	})
	select {
	case seen := <-found:
		return seen, nil
	case <-time.After(ringcohort.DefaultTimeout):
		return record.Lookup{}, nil
	case <-ctx.Done():
		return record.Lookup{}, ctx.Err()
	}
}

func (s *scout) hearOf(hints []wire.Hint, hops int) {
	for _, hint := range hints {
		if s.hops[hint.ID] == 0 {
			s.hops[hint.ID] = hops
		}
	}
}

// Receive implements host.Machine.
func (s *scout) Receive(from host.Sender, m wire.Message) {
	if located, ok := m.(*wire.Located); ok {
		s.seen.ReplyBytes += len(wire.Encode(nil, located))
		if s.hearOf(located.Hints, s.hops[from.ID]+1); located.Holds {
			s.seen.Hops = s.hops[from.ID]
		}
	}
	s.Courier.Receive(from, m)
}
