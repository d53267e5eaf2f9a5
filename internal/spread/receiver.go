package spread

import (
	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/parcel"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Receiver puts back what a Sender has left out, and carries shards when it is asked to. It lasts for one epoch.
type Receiver struct {
	Assembler
	parcel.Inbox
	log *blocklog.Log
}

// NewReceiver finds named cards in the blocks of a log.
func NewReceiver(config Config, log *blocklog.Log) *Receiver {
	r := &Receiver{Inbox: parcel.Inbox{Store: config.Parcels}, log: log}
	r.init(config)
	return r
}

// Block is a proposal's whole block, unless it names a card that no kept block has had.
func (r *Receiver) Block(p *wire.Proposal) (whole wire.Block, ok bool) {
	whole = p.Block
	whole.Entries, ok = r.log.WithCards(whole.Entries)
	return whole, ok
}

// LacksCert reports whether a proposal only names a certificate that this voter does not have.
func (r *Receiver) LacksCert(p *wire.Proposal) bool {
	if p.Certified == nil || p.Certified.Quorum.Signers != 0 {
		return false
	}
	_, err := r.Voter.Check(p.Certified)
	return err != nil
}
