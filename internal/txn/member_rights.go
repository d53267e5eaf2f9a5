package txn

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// These rules for members need the arc's state. They judge only an attempt that has no vote here yet, and never its
// resolution, so a change of rights cannot tear a transaction. models/members.pml has the argument.

var (
	noGrant     = failure{wire.VerdictDenied, "this pass has no right to the group"}
	lesserRight = failure{wire.VerdictDenied, "the member's right to the group does not allow that"}
	notItsOwn   = failure{wire.VerdictDenied, "a member that may only post changes only what it wrote, and adds only to lists that exist"}
	wouldLock   = failure{wire.VerdictDenied, "a member's transaction has at most one group that it may not write"}
	oldSecret   = failure{wire.VerdictDenied, "it is not sealed with the group's present secret"}
	farAhead    = failure{wire.VerdictDenied, "the request is dated too far ahead"}
)

// standing is a pass's grant in one group. It has no Right if there is none.
type standing struct {
	Rights
	group wire.ID
	// unsettled is whether the owner is changing it.
	unsettled bool
	// passes are those that may use it.
	passes []wire.ID
}

func recordKey(app wire.ID, name wire.Name) []byte { return headKey(name.Position(app), app, name) }

func grantKey(app, group wire.ID, member wire.ShortID) []byte {
	return recordKey(app, RecordName(group, RecordGrant, member))
}

func standingOf(state kv.Reader, app, group wire.ID, pass *wire.Acting) standing {
	head := decodeHead(state.Get(grantKey(app, group, pass.Member)))
	s := standing{Rights: ParseRights(head.Value), group: group, unsettled: changing(head)}
	if s.Pass == pass.Pass { // the owner changes a list that counts only with its grant, so it is as settled
		s.passes = ParsePasses(decodeHead(state.Get(passesKey(app, group, pass.Member))).Value).Under(s.Pass).Own
	}
	if !slices.Contains(s.passes, pass.Own) {
		s.Rights, s.passes = Rights{}, nil
	}
	return s
}

// standings has a member's standing in each of its attempt's groups in the arc.
func (p *part) standings() []standing {
	if p.grants != nil {
		return p.grants
	}
	for i := range p.cells {
		if group := p.cells[i].name.Group; !slices.ContainsFunc(p.grants, func(s standing) bool { return s.group == group }) {
			p.grants = append(p.grants, standingOf(&p.layer, p.txn.App, group, p.txn.Acting))
		}
	}
	return p.grants
}

func (p *part) standingAt(c *cell) *standing {
	all := p.standings()
	return &all[slices.IndexFunc(all, func(s standing) bool { return s.group == c.name.Group })]
}

// isStranger reports whether the arc must store nothing for the attempt, since no budget would bound that. Once
// another arc has said yes, its locks need this one's no, and a budget there has paid.
func (p *part) isStranger() bool {
	return p.txn.Acting.ByMember() && !p.heard.accepted && !slices.ContainsFunc(p.standings(), standing.hasRight)
}

func (s standing) hasRight() bool { return s.Right != 0 }

// signedByGrantee reports whether the step is one that a member may be made to pay for. Anyone can name it in an unsigned one.
func (p *part) signedByGrantee() bool {
	return p.txn.Acting.ByMember() && p.entry.Step == wire.StepVote && slices.ContainsFunc(p.standings(), standing.hasRight)
}

// deny refuses a breach. A stranger is told so too, but that is no vote.
func (p *part) deny(why failure) {
	if p.refuse(why); p.result.Verdict == wire.VerdictWait && p.isStranger() {
		p.result.Verdict, p.result.Detail = wire.VerdictUngranted, why.detail
		p.noteUngranted()
	}
}

// lacksRight answers an attempt that the grants or secrets do not allow. A late one is left to barred.
func (p *part) lacksRight() bool {
	if p.txn.Acting == nil || p.Time > p.txn.Deadline {
		return false
	}
	var why failure
	if p.txn.Acting.ByMember() {
		if slices.ContainsFunc(p.standings(), func(s standing) bool { return s.unsettled || p.priceIsChanging(s) }) {
			p.result.Verdict = wire.VerdictWait
			return true
		}
		if why = p.breach(); why.verdict == wire.VerdictWait {
			p.result.Verdict = wire.VerdictWait
			return true
		}
	}
	if why.verdict == 0 && !p.sealedRightly() {
		why = oldSecret
	}
	if why.verdict != 0 {
		p.deny(why)
	}
	return why.verdict != 0
}

func (p *part) breach() failure {
	switch {
	case isLoan(p.txn):
		return p.loanBreach()
	case changesPasses(p.txn):
		return p.passesBreach()
	case isTaking(p.txn) && p.standings()[0].Right == RightTake:
		return failure{}
	}
	for _, i := range p.checkCells {
		if i >= 0 && !IsRecord(p.cells[i].name) && !p.standingAt(&p.cells[i]).Right.reads() {
			return noGrant
		}
	}
	for j, i := range p.opCells {
		if i < 0 {
			continue
		}
		switch op, right := &p.txn.Ops[j], p.standingAt(&p.cells[i]).Right; {
		case isPaying(op) && IsPayee(p.txn, op.Name.Group), right.allows(op):
		case right.reads():
			return lesserRight
		default:
			return noGrant
		}
	}
	return failure{}
}

// isPaying reports whether a member's admitted op is part of a payment.
func isPaying(op *wire.Op) bool { return IsRecord(op.Name) && makesKey(op) }

func (r Right) allows(op *wire.Op) bool {
	switch {
	case op.Kind == wire.OpGet:
		return r.shows(op.Name)
	case IsRecord(op.Name):
		return r == RightAccount && isPaying(op)
	case r == RightBuy:
		return mayBuyWith(op)
	}
	return r == RightWrite || r == RightPost && op.Kind != wire.OpAdd && !mayTrim(op)
}

// trespasses reports whether a member that may only post or buy would change what is not its own.
func (p *part) trespasses(c *cell, op *wire.Op) bool {
	if !p.txn.Acting.ByMember() || op.Kind == wire.OpLend || IsRecord(c.name) {
		return false
	}
	if right := p.standingAt(c).Right; right != RightPost && (right != RightBuy || isDraw(op)) {
		return false
	}
	written := c.head.Value
	switch {
	case addsItem(op):
		return !c.head.Kind.HasItems() || p.takesForAbsent(c, op) && c.head.Expires != 0
	case c.head.Kind == wire.KindAbsent:
		return false
	case op.Kind == wire.OpRemove || op.Kind == wire.OpReplace:
		item := p.draft.reader().Get(itemKey(c.key, op.Item))
		if item == nil {
			return false // it fails its check
		}
		written = item[1:]
	}
	return BylineOf(written).Author != p.txn.Acting.Member
}

// renewsLabel lets no poster hide a list by appending under a junk name, or a later writer's value by taking its key first.
func (p *part) renewsLabel(op *wire.Op, stored wire.Blob) bool {
	if p.txn.Acting != nil && op.Kind == wire.OpPut {
		return len(op.Label) > 0
	}
	return !p.txn.Acting.ByMember() && renewsLabel(op, stored)
}

// sealedRightly reports whether a member who has gone can open none of what the attempt writes here.
func (p *part) sealedRightly() bool {
	var group *wire.ID
	var secrets Secrets
	for j, i := range p.opCells {
		op := &p.txn.Ops[j]
		if i < 0 || len(op.Label)+len(op.Value) == 0 {
			continue
		}
		if group == nil || *group != op.Name.Group {
			group = &op.Name.Group
			secrets = secretsOf(&p.layer, p.txn.App, *group)
		}
		if secrets.Present != 0 && !secrets.suit(op) {
			return false
		}
	}
	return true
}

func secretsOf(state kv.Reader, app, group wire.ID) Secrets {
	return ParseSecrets(decodeHead(state.Get(recordKey(app, RecordName(group, RecordSecrets, 0)))).Value)
}

func (s *Secrets) suit(op *wire.Op) bool {
	present := func(blob []byte) bool { return len(blob) == 0 || BylineOf(blob).Generation == s.Present }
	switch kind, _ := RecordOf(op.Name); kind {
	case 0:
		return present(op.Label) && present(op.Value)
	case RecordHistory:
		return len(ParsePayment(op.Value).Note) == 0 && BylineOf(op.Value).Generation == 0 || present(op.Value)
	case RecordGrant:
		return len(op.Value) == 0 || BylineOf(op.Value).Generation == s.Next
	}
	return true
}

// LastPosition is where a member's transaction is to be voted on last, if it says.
func LastPosition(t *wire.Txn) (at ring.Position, ok bool) {
	if t.Acting == nil || t.Acting.Last == (wire.ID{}) {
		return 0, false
	}
	return wire.Name{Group: t.Acting.Last}.Position(t.App), true
}

// mayNotLock answers a member's attempt that would need a lock which it may not have.
func (p *part) mayNotLock() bool {
	switch last, ordered := LastPosition(p.txn); {
	case !p.txn.Acting.ByMember() || p.heard.yes:
		return false
	case ordered && p.Arc.Contains(last):
		p.result.Verdict = wire.VerdictWait
		return true
	}
	for i := range p.cells {
		if !p.mayHold(&p.cells[i]) {
			p.deny(wouldLock)
			return true
		}
	}
	return false
}

// mayHold reports whether the attempt may keep others from a key. In its account a member locks only to pay, which holds up no credit.
func (p *part) mayHold(c *cell) bool {
	switch {
	case !p.txn.Acting.ByMember():
		return true
	case isLoanKey(c.key):
		return c.want.Delta <= 0
	case c.name == AsOfficer.Name:
		return p.standingAt(c).Right == RightOfficer
	case IsRecord(c.name):
		return p.standingAt(c).Right == RightAccount && (c.want.Mode == wire.ModeAdd || c.want.Mode == wire.ModeInsert)
	}
	return p.standingAt(c).Right == RightWrite
}

// mayRead reports whether the sender of a query has a right to all of its groups. That is not settled while the owner is changing one.
func mayRead(state kv.Reader, q *wire.Query) (may, settled bool) {
	settled = true
	for i := 0; q.Acting.ByMember() && i < len(q.Ops); i++ {
		name := q.Ops[i].Name
		if name == RecordName(name.Group, RecordSecrets, 0) && q.Ops[i].Kind == wire.OpGet && len(secretsOf(state, q.App, name.Group).NoteKey) > 0 {
			continue
		}
		s := standingOf(state, q.App, name.Group, q.Acting)
		if !s.Right.shows(name) || !s.mayLookUp(state, q, &q.Ops[i]) {
			return false, !s.unsettled
		}
		settled = settled && !s.unsettled
	}
	return true, settled
}

// MayWatch reports whether the sender of an admitted query may hear when its keys change.
func MayWatch(state kv.Reader, arc ring.Arc, q *wire.Query) bool {
	defer Blame(arc)
	may, _ := mayRead(state, q)
	return may
}

// refusal is the answer to a query that goes no further. It has no results, and is signed as any answer is, so no one voter can tell a member that it has been removed.
func (v *View) refusal(q *wire.Query) (a wire.Answer, ok, refused bool) {
	if !q.Acting.ByMember() {
		return a, false, false
	}
	if validateQuery(v.At.Arc, q) != nil {
		return a, false, true
	}
	may, settled := mayRead(readCounter{v.State, &v.Read}, q)
	if !may && settled {
		return wire.Answer{Query: q.Hash()}, true, true
	}
	return a, false, !settled
}

func touchesGrants(layer *kv.Layer, q *wire.Query) bool {
	return q.Acting.ByMember() && slices.ContainsFunc(q.Ops, func(op wire.Op) bool {
		return layer.Changed(grantKey(q.App, op.Name.Group, q.Acting.Member)) || layer.Changed(passesKey(q.App, op.Name.Group, q.Acting.Member))
	})
}
