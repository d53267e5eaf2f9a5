package txn

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A grant names the pass that the owner issued. That pass can sign cards for further keys, which give no right until a list
// beside the grant names them. A pass may change the list from its own place on, so a senior always prevails. Each group judges
// by its own list, in one step and with no lock, so a thief cannot hold that up. An officer can only empty it.
// The roster's list is the one that a new grant begins with. models/passes.pml has the argument.

// MaxPasses bounds a list.
const MaxPasses = 8

// Roster is the group of an app's members and invitations. It needs no secret, since a guest has none.
var Roster = wire.ID([]byte("ringcohort\x00users"))

var (
	notSenior  = failure{wire.VerdictDenied, "a pass cannot change those that are senior to it"}
	notOfficer = failure{wire.VerdictDenied, "only an officer suspends a member"}
	notIssued  = failure{wire.VerdictDenied, "the member has been reset, or has no right to the group"}
)

// Passes is the value of a RecordPasses.
type Passes struct {
	// Issued is the pass that they descend from. The list lapses with it.
	Issued wire.ShortID `json:"issued"`
	// Own has each one's wire.Acting.Own, the most senior first.
	Own []wire.ID `json:"own"`
	// Struck is whether any has been shut out, and so may have the member's secrets. Voters ignore it.
	Struck bool `json:"struck,omitzero"`
}

const passesBytes = BylineBytes + 8 + 1

// Encode gives the stored value.
func (p *Passes) Encode() []byte {
	value := append(p.Issued.Append(Byline{}.Append(nil)), 0)
	if p.Struck {
		value[passesBytes-1] = 1
	}
	for _, own := range p.Own {
		value = append(value, own[:]...)
	}
	return value
}

// ParsePasses gives zero for a value that is absent or malformed.
func ParsePasses(value []byte) (p Passes) {
	if len(value) < passesBytes || (len(value)-passesBytes)%idBytes != 0 {
		return p
	}
	p.Issued, p.Struck = wire.ShortIDOf(value[BylineBytes:]), value[passesBytes-1] != 0
	for own := range slices.Chunk(value[passesBytes:], idBytes) {
		p.Own = append(p.Own, wire.ID(own))
	}
	return p
}

// Under is the list that counts for a grant to an issued pass.
func (p Passes) Under(issued wire.ShortID) Passes {
	if p.Issued != issued {
		return Passes{Issued: issued, Own: make([]wire.ID, 1)}
	}
	return p
}

func passesKey(app, group wire.ID, member wire.ShortID) []byte {
	return recordKey(app, RecordName(group, RecordPasses, member))
}

// AsOfficer has the roster's arc vote on a suspension. Nothing ever writes its key, so its lock is in nobody's way.
var AsOfficer = wire.Check{Kind: wire.CheckVersion, Name: RecordName(Roster, RecordPasses, 0)}

func asOfficer(t *wire.Txn) bool { return len(t.Checks) == 1 && t.Checks[0] == AsOfficer }

// changesPasses reports whether a transaction is a member's change of its own list, or a suspension.
func changesPasses(t *wire.Txn) bool {
	if len(t.Ops) != 1 || !t.Acting.ByMember() || !isRecordOf(RecordPasses, t.Ops[0].Name) {
		return false
	}
	op, given := &t.Ops[0], ParsePasses(t.Ops[0].Value)
	_, member := RecordOf(op.Name)
	own := member == t.Acting.Member && len(given.Own) <= MaxPasses &&
		(len(t.Checks) == 0 || len(t.Checks) == 1 && t.Checks[0].Kind == wire.CheckVersion && t.Checks[0].Name == op.Name)
	suspends := asOfficer(t) && member != 0 && len(given.Own) == 0 && t.Acting.Last == op.Name.Group
	return (own || suspends) && sameOps(t.Ops, []wire.Op{{Kind: wire.OpPut, Name: op.Name, Value: given.Encode()}})
}

func (p *part) passesBreach() failure {
	given := ParsePasses(p.txn.Ops[0].Value)
	if asOfficer(p.txn) {
		return p.suspensionBreach(given.Issued)
	}
	s := &p.standings()[0]
	if !s.Right.reads() {
		return noGrant
	}
	seniors := s.passes[:slices.Index(s.passes, p.txn.Acting.Own)]
	if given.Issued != s.Pass || len(given.Own) < len(seniors) || !slices.Equal(given.Own[:len(seniors)], seniors) {
		return notSenior
	}
	return failure{}
}

// suspensionBreach tells nobody but an officer whether the member has a grant.
func (p *part) suspensionBreach(issued wire.ShortID) failure {
	if i := p.checkCells[0]; i >= 0 && p.standingAt(&p.cells[i]).Right != RightOfficer {
		return notOfficer
	}
	if p.opCells[0] < 0 || !p.heard.yes {
		return failure{}
	}
	name := p.txn.Ops[0].Name
	_, member := RecordOf(name)
	switch grant := decodeHead(p.layer.Get(grantKey(p.txn.App, name.Group, member))); {
	case changing(grant):
		return failure{verdict: wire.VerdictWait}
	case !ParseRights(grant.Value).Right.reads() || ParseRights(grant.Value).Pass != issued:
		return notIssued
	}
	return failure{}
}

// strikes reports whether a member shortens its own list. That needs no room, and passes the mark of its refusals, since a
// thief can use up both. Only changes that the budget has paid for can lengthen it.
func (p *part) strikes() bool {
	return changesPasses(p.txn) && !asOfficer(p.txn) && len(ParsePasses(p.txn.Ops[0].Value).Own) < len(p.standings()[0].passes)
}

// isRosterGrant reports whether a name is that of a member's grant in the roster, which lists its groups, or of an invitation.
func isRosterGrant(name wire.Name) bool { return name.Group == Roster && isRecordOf(RecordGrant, name) }

// mayLookUp keeps others' grants in the roster for officers, who learn of an invitation only whether it is there.
func (s *standing) mayLookUp(state kv.Reader, q *wire.Query, op *wire.Op) bool {
	if _, member := RecordOf(op.Name); !isRosterGrant(op.Name) || member == q.Acting.Member {
		return true
	}
	return s.Right == RightOfficer && (op.Amount == wire.WantVersion || ParseRights(decodeHead(state.Get(recordKey(q.App, op.Name))).Value).Right != RightTake)
}
