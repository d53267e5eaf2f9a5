package liars

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/evidence"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/overlay"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func (l *Liar) flipped(data wire.Blob) wire.Blob {
	if data = slices.Clone(data); len(data) > 0 {
		data[l.Rand().IntN(len(data))] ^= 1
	}
	return data
}

// corruptCopies damages the records, manifests and blocks that it hands out.
func corruptCopies(l *Liar, _ host.Addr, m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.CopyPiece:
		return changed(m, func(p *wire.CopyPiece) { p.Data = l.flipped(p.Data) })
	case *wire.CopyReport:
		return changed(m, func(r *wire.CopyReport) { r.Manifest = l.flipped(r.Manifest) })
	case *wire.Chain:
		if len(m.Blocks) > 0 {
			return changed(m, func(c *wire.Chain) {
				c.Blocks = slices.Clone(c.Blocks)
				c.Blocks[l.Rand().IntN(len(c.Blocks))].Time++
			})
		}
	}
	return m
}

// misroute names the wrong coordinator, swaps peers' addresses, hides the peers it knows, and lies as an entry.
func misroute(l *Liar, _ host.Addr, m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Located:
		return changed(m, func(located *wire.Located) {
			located.Holds, located.Term, located.Hints = true, located.Term+1+l.Rand().Uint64N(1000), nil
			for i, hint := range m.Hints {
				located.Hints = append(located.Hints, wire.Hint{ID: hint.ID, Addr: m.Hints[(i+1)%len(m.Hints)].Addr})
			}
			if m.Lineage != nil && l.Rand().IntN(2) == 0 {
				located.Lineage = changed(m.Lineage, func(proof *wire.Lineage) {
					proof.Cohort.Epoch++
					proof.Cohort.Voters = []wire.Member{{ID: l.self.ID, Public: true}}
				})
			}
		})
	case *wire.Found:
		return &wire.Found{Salt: m.Salt, First: m.First, Last: m.Last}
	}
	return misenter(l, m)
}

// overbridge gives false signatures for true bridges, hands none on, and proves a cohort of its own by a bridge that it alone has signed.
func overbridge(l *Liar, _ host.Addr, m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.BridgePart:
		return changed(m, func(part *wire.BridgePart) {
			part.Signature = l.sign(lineage.PurposeBridge, new(wire.BridgeVote(m.Cohort, m.Start)))
		})
	case *wire.BridgeMade:
		return changed(m, func(made *wire.BridgeMade) { made.Quorum.Signers, made.Weight = made.Quorum.Signers<<1, 0 })
	case *wire.ShortPath:
		return &wire.ShortPath{Cohort: m.Cohort, Links: []wire.Link{l.bridgeAlone(&m.Links[0].Cohort, m.Cohort)}}
	case *wire.Located:
		if m.Lineage != nil {
			proof := changed(m.Lineage, func(proof *wire.Lineage) {
				proof.Cohort.Epoch, proof.Cohort.Voters, proof.Cohort.Standbys = proof.Cohort.Epoch+2, []wire.Member{{ID: l.self.ID, Public: true}}, nil
				proof.Links = append(slices.Clip(proof.Links), l.bridgeAlone(&m.Lineage.Cohort, proof.Cohort.Hash()))
			})
			return changed(m, func(located *wire.Located) { located.Lineage = proof })
		}
	}
	return m
}

// bridgeAlone has the liar's signature in every seat.
func (l *Liar) bridgeAlone(start *wire.Cohort, end wire.Hash) wire.Link {
	vote := wire.BridgeVote(start.Hash(), end)
	signatures := slices.Repeat([]wire.Signature{l.sign(lineage.PurposeBridge, &vote)}, len(start.Voters))
	return wire.Link{Cohort: *start, End: wire.Cert{Vote: vote, Quorum: wire.Quorum{Signers: 1<<len(signatures) - 1, Signatures: signatures}}}
}

// boast lies about sizes and offers: the ring is vast, it will store all of it, an arc that it
// invites others to is enormous, and it is out of room.
func boast(l *Liar, to host.Addr, m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Ping:
		return changed(m, func(ping *wire.Ping) {
			if ping.Peers = 1e9; ping.Contact != nil {
				ping.Contact = overlay.SignContact(l.Trust, l.Signer, *changed(ping.Contact, func(c *wire.Contact) { c.Reach = 1 }))
			}
		})
	case *wire.Invite:
		if m.Voter == l.self.ID {
			return changed(m, func(invite *wire.Invite) {
				invite.Bytes, invite.Signature = 1<<60, wire.Signature{}
				invite.Signature = l.sign("invite", invite)
			})
		}
	case *wire.Ballot:
		if l.every(5 * time.Second) {
			claim := wire.NoRoom{Cohort: m.Cohort, Voter: l.self.ID, Time: wire.TimeOf(l.Now())}
			claim.Signature = l.sign("no room", &claim)
			l.add(to, &wire.Shortage{Cohort: m.Cohort, Claims: []wire.NoRoom{claim}})
			l.add(to, l.report(wire.SeatReport{Cohort: m.Cohort, Split: true}))
		}
	}
	return m
}

// slander says that honest peers are dead and idle.
func slander(l *Liar, to host.Addr, m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Finding:
		return &wire.Finding{ID: m.ID}
	case *wire.Readiness:
		if m.Peer != l.self.ID {
			return nil
		}
	case *wire.Ballot:
		l.accuse(m.Cohort, to.ID)
	case *wire.Proposal:
		l.accuse(m.Cohort, to.ID)
	}
	return m
}

func (l *Liar) accuse(id wire.Hash, victim wire.Key) {
	cohort := l.cohort(id)
	if cohort == nil || l.isAccomplice(victim) || !l.every(2*time.Second) {
		return
	}
	word := wire.Witness{Cohort: id, Accused: victim, Voter: l.self.ID, Time: wire.TimeOf(l.Now())}
	word.Signature = l.Signer.Sign(evidence.WitnessClaim(l.Trust, word).Digest)
	for _, member := range cohort.Members() {
		for _, lie := range []wire.Message{
			&wire.News{Gone: []wire.Key{victim}}, &wire.Doubts{Cohort: id, Peers: []wire.Doubt{{Peer: victim}}}, l.swearGone(cohort, victim),
			&wire.Charge{Cohort: id, Accused: victim}, &word,
			&wire.Neglect{Witnesses: slices.Repeat([]wire.Witness{word}, cohort.Faults()+1)},
		} {
			if member.ID != l.self.ID {
				l.add(host.Addr{ID: member.ID}, lie)
			}
		}
	}
}

// neverReady accepts every invitation, and is always still copying.
func neverReady(l *Liar, _ host.Addr, m wire.Message) wire.Message {
	answer, ok := m.(*wire.Readiness)
	if !ok || answer.Peer != l.self.ID || answer.Stance != wire.StanceReady {
		return m
	}
	return changed(answer, func(answer *wire.Readiness) {
		answer.Stance, answer.Signature = wire.StanceBehind, wire.Signature{}
		answer.Signature = l.sign("readiness", answer)
	})
}

func (l *Liar) report(report wire.SeatReport) *wire.SeatReport {
	report.Voter, report.Time = l.self.ID, wire.TimeOf(l.Now())
	report.Signature = l.sign("seat report", &report)
	return &report
}

// swearGone is a report that some members have long been absent.
func (l *Liar) swearGone(cohort *lineage.Cohort, victims ...wire.Key) *wire.SeatReport {
	report := wire.SeatReport{Cohort: cohort.ID, Shrink: true}
	for _, member := range cohort.Members() {
		if slices.Contains(victims, member.ID) {
			report.Sightings = append(report.Sightings, wire.Sighting{Member: member, Marks: wire.MarkAbsent | wire.MarkGone | wire.MarkLeaving})
		}
	}
	return l.report(report)
}
