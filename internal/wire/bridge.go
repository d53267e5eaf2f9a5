package wire

import "github.com/lanternfield/ringcohort/internal/ring"

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:65536
//msgp:replace ring.Position with:uint64
//msgp:ignore Locate
//msgp:vartuple locateFields
//msgp:tuple BridgeAsk BridgePart BridgeMade ShortPathAsk ShortPath

// Locate asks any peer who holds a position.
type Locate locateFields

type locateFields struct {
	Position ring.Position
	// Serial is the asker's newest checkpoint.
	Serial uint64
	// Known is a cohort that the asker trusts there, or zero. A proof may begin from it.
	Known Hash
	Wants Wants
	// LacksAnchor asks for the lineage's Anchors.
	LacksAnchor bool
	// Lot, unless it is 0, asks a peer that lacks the arc to answer as an entry. It picks the holder which that asks.
	Lot uint16
	// Spare marks all but the first of the entries that are asked at once.
	Spare bool
	// Since asks an entry for the certificate of a later block, if the arc has one.
	Since Time
	// Read, which may be nil, is for an entry or a holder to pass on.
	Read *SignedRead
}

const locateFieldCount = 9

// MarshalMsg leaves out the last six fields while they are empty.
func (l *Locate) MarshalMsg(buf []byte) ([]byte, error) {
	return appendOptional(buf, (*locateFields)(l), l.Wants == WantsLineage, !l.LacksAnchor, l.Lot == 0, !l.Spare, l.Since == 0, l.Read == nil)
}

// UnmarshalMsg also reads the Locate of a client that is too old, so that it can be refused in words.
func (l *Locate) UnmarshalMsg(data []byte) ([]byte, error) {
	*l = Locate{}
	return parseFields(data, (*locateFields)(l), locateFieldCount-6, locateFieldCount)
}

// Msgsize bounds the encoded size.
func (l *Locate) Msgsize() int { return (*locateFields)(l).Msgsize() }

// Wants is the kind of proof that an asker has a use for.
type Wants uint8

// The kinds of proof.
const (
	// WantsLineage asks for handoffs alone, as holders and stewards need them.
	WantsLineage Wants = iota
	// WantsShort asks for the shortest proof, which may have bridges.
	WantsShort
)

// BridgeVote is the statement that one cohort descends from another.
func BridgeVote(start, end Hash) Vote { return Vote{Cohort: start, Block: end} }

// IsBridge reports whether End signs a BridgeVote, and is not the certificate of a handoff.
func (l *Link) IsBridge() bool { return l.End.Vote.Commit == nil }

// BridgeAsk asks a member of Cohort to sign that it descends from each of Starts in which the member voted.
type BridgeAsk struct {
	Cohort Hash
	Starts []Hash
}

// BridgePart is one voter's signature for a bridge.
type BridgePart struct {
	Cohort, Start Hash
	Signature     Signature
}

// BridgeMade gives a cohort's members a bridge to it.
type BridgeMade struct {
	Cohort, Start Hash
	Quorum        Quorum
	// Weight is that of the sender's short path, which ends with this bridge.
	Weight uint32
}

// ShortPathAsk asks a fellow holder for its short path to a cohort, if that weighs less than the asker's.
type ShortPathAsk struct {
	Cohort Hash
	Weight uint32
}

// ShortPath answers a ShortPathAsk.
type ShortPath struct {
	Cohort Hash
	Links  []Link
}

func init() {
	if inPage {
		return
	}
	register(68, &BridgeAsk{})
	register(69, &BridgePart{})
	register(70, &BridgeMade{})
	register(71, &ShortPathAsk{})
	register(72, &ShortPath{})
}
