package txn

import (
	"slices"
	"strings"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Each arc begins with its share of an app's quota, by width. A loan moves some of that from one arc to
// another, in an ordinary transaction on two counters, so the arcs' allowances always sum to the quota.
// The counters lie at the positions of two groups and follow them through splits, as keys do.
//
// Two limits confine an arc that lies. No arc takes more from a stretch of the ring as wide as itself
// than that stretch's share, so a liar cannot make room out of nothing. And every arc keeps a part of its
// own share, so a liar that keeps asking cannot get it all.

const (
	// WholeQuota is a quota in the parts that loans are counted in, so that they follow a new card's quota.
	WholeQuota = 1 << 20
	// An arc keeps one part in keptShare of its own share.
	keptShare = 8
	// maxBorrowers bounds the loans that an ask lists.
	maxBorrowers = 8
	// An arc lends a restore one part in marginShare of its share, and marginBytes, that it does not have.
	marginShare = 16
	marginBytes = 512
)

var cannotLend = failure{wire.VerdictFull, "that much of the app's quota cannot be moved between these arcs"}

// AskRoom is the op that asks the arc of a group about the app's quota. Its result has the bytes that
// are left there in Number, which may be negative, and the parts that the arc may lend in Item. Version is
// the bytes that forgetting will add, and Keys are some loans that the arc has made. More is whether it takes
// part in loans now. If not, Item is 1 while that is only for a recount.
func AskRoom(group wire.ID) []wire.Op {
	return []wire.Op{{Kind: wire.OpLend, Name: wire.Name{Group: group}}}
}

// Lend is the ops that move parts of the quota from one group's arc to another's. A loan the other way repays it.
func Lend(from, to wire.ID, parts int64) []wire.Op {
	return []wire.Op{
		{Kind: wire.OpLend, Name: wire.Name{Group: from, Key: to}, Amount: parts},
		{Kind: wire.OpLend, Name: wire.Name{Group: to, Key: from}, Amount: -parts},
	}
}

// WithMargin lets an ask or a loan draw on the lender's margin. Loans leave crumbs and have records, so keys
// that filled a quota once may need a little more the next time. Only a restore uses it, so it is there for one.
func WithMargin(ops []wire.Op) []wire.Op {
	ops[0].Item = 1
	return ops
}

// KeptFromRestores is the most of its share that an arc will not lend even then, under any live rules.
func KeptFromRestores(share int64) int64 { return share/keptShare - share/marginShare }

// AskDebt is the op that asks a borrower's arc how many parts it owes a lender, at most. They are its result's Number.
func AskDebt(lender, borrower wire.ID) []wire.Op {
	return []wire.Op{{Kind: wire.OpLend, Name: wire.Name{Group: borrower, Key: lender}}}
}

// WriteOff is the ops that cut a loan down to some parts, if its borrower owes no more. The two ends differ only
// if an arc has lost writes. Both are locked, so no loan is half done, and a borrower that lies could as well repay.
func WriteOff(lender, borrower wire.ID, parts int64) []wire.Op {
	return []wire.Op{
		{Kind: wire.OpLend, Name: wire.Name{Group: lender, Key: borrower}, Max: new(parts)},
		{Kind: wire.OpLend, Name: wire.Name{Group: borrower, Key: lender}, Min: new(-parts)},
	}
}

func writesOff(op *wire.Op) bool { return op.Kind == wire.OpLend && (op.Min != nil || op.Max != nil) }

func asksRoom(op *wire.Op) bool { return op.Kind == wire.OpLend && op.Amount == 0 && !writesOff(op) }

func sameBound(a, b *int64) bool { return a == b || a != nil && b != nil && *a == *b }

// isLoan reports whether a transaction is just what AskRoom, AskDebt, Lend or WriteOff gives.
func isLoan(t *wire.Txn) bool {
	if len(t.Checks) > 0 || len(t.Ops) == 0 || t.Ops[0].Kind != wire.OpLend {
		return false
	}
	first := &t.Ops[0]
	want := AskDebt(first.Name.Key, first.Name.Group) // AskRoom names no lender
	switch {
	case first.Name.Group == first.Name.Key:
	case first.Amount > 0 && first.Amount <= WholeQuota:
		want = Lend(first.Name.Group, first.Name.Key, first.Amount)
		if len(t.Ops) == 3 && t.Acting.ByMember() {
			want = Sponsored(want, t.Ops[2].Name.Group)
		}
	case first.Max != nil && *first.Max >= 0 && *first.Max <= WholeQuota:
		want = WriteOff(first.Name.Group, first.Name.Key, *first.Max)
	}
	return slices.EqualFunc(t.Ops, want, func(a, b wire.Op) bool {
		return a.Kind == b.Kind && a.Name == b.Name && a.Amount == b.Amount && len(a.Label)+len(a.Value) == 0 && sameBound(a.Min, b.Min) && sameBound(a.Max, b.Max)
	})
}

func isLoanKey(key []byte) bool {
	return len(key) == prefixBytes+3*idBytes && space(key[1]) == spaceLoan
}

// BytesOf is some parts of a card's quota, rounded down.
func BytesOf(card *wire.Card, parts int64) int64 {
	quota, parts := int64(min(card.QuotaBytes, 1<<61)), min(max(parts, -WholeQuota), WholeQuota)
	return quota/WholeQuota*parts + quota%WholeQuota*parts/WholeQuota
}

// PartsOf is how many whole parts of a card's quota some bytes make.
func PartsOf(card *wire.Card, bytes int64) int64 {
	return int64(min(max(float64(bytes)/float64(card.QuotaBytes), 0), 1) * WholeQuota)
}

// staleLoanCount reports whether a record is one of those counts, from before a split.
func (b *block) staleLoanCount(key, value []byte) bool {
	if space(key[1]) != spaceUsage || len(key) <= prefixBytes+idBytes {
		return false
	}
	var count wire.Usage
	decode(value, &count)
	return count.Depth != b.Arc.Depth
}

// loanCount ignores a count from before a split. The recount makes it afresh.
func (b *block) loanCount(key []byte) int64 {
	var count wire.Usage
	if decode(b.layer.Layer.Get(key), &count); count.Depth != b.Arc.Depth {
		return 0
	}
	return count.Bytes
}

func (b *block) addToLoanCount(key []byte, parts int64) {
	if parts == 0 {
		return
	}
	var value []byte
	if parts += b.loanCount(key); parts != 0 {
		value = b.encode(&wire.Usage{Depth: b.Arc.Depth, Bytes: parts})
	}
	b.set(key, storedBytes(key, b.layer.Layer.Get(key)), value)
}

// lentBy and owedBy are the most that a loan's counter can come to either way, however its intents end.
func lentBy(head *wire.Head) int64 {
	_, high := (&cell{head: *head}).outcomes()
	return high
}

func owedBy(head *wire.Head) int64 {
	low, _ := (&cell{head: *head}).outcomes()
	return max(-low, 0)
}

// countLoan keeps the counts in step with a change to a loan's counter.
func (b *block) countLoan(key []byte, before, after *wire.Head) {
	b.addToLoanCount(b.lentKey(idOf(key, 0)), lentBy(after)-lentBy(before))
	b.addToLoanCount(b.owedKey(key), owedBy(after)-owedBy(before))
	b.addToLoanCount(b.debtorKey(key), max(after.Number, 0)-max(before.Number, 0))
	b.addToLoanCount(b.debtKey(key), max(-after.Number, 0)-b.loanCount(b.debtKey(key))) // by what is stored, since rules 6 listed no debts
}

// allowance is how much the app may store in the arc, or 0 for no bound.
func (p *part) allowance() int64 {
	card := p.entry.Signed.Grant.Terms()
	if !card.WholeRing || card.QuotaBytes == 0 {
		return p.ownShare()
	}
	return max(p.shareAfterLoans(), 1)
}

func (p *part) ownShare() int64 {
	return int64(min(QuotaIn(p.entry.Signed.Grant.Terms(), p.Arc), 1<<62))
}

// shareAfterLoans is negative if a split has left the arc with more of its parent's loans than it can cover.
func (p *part) shareAfterLoans() int64 {
	return p.ownShare() - BytesOf(p.entry.Signed.Grant.Terms(), p.loanCount(p.lentKey(p.txn.App)))
}

// dealsInLoans is false until the arc's counts are exact.
func (p *part) dealsInLoans() bool {
	card := p.entry.Signed.Grant.Terms()
	return card.WholeRing && card.QuotaBytes > 0 && p.recount.over() && (!p.Full || p.reserved.of(p.txn.App) != nil)
}

// margin is what the transaction may draw beyond what the arc has, in parts and in bytes.
func (p *part) margin() (parts, bytes int64) {
	if p.txn.Ops[0].Item == 0 {
		return 0, 0
	}
	parts = WholeQuota >> p.Arc.Depth / keptShare // all of a backup's groups may fall in one arc
	return parts, p.ownShare()/marginShare + marginBytes
}

// lendable is the parts that the arc has beyond those that it keeps.
func (p *part) lendable() int64 {
	share := int64(WholeQuota >> p.Arc.Depth)
	margin, _ := p.margin()
	return share - share/keptShare + margin - p.loanCount(p.lentKey(p.txn.App))
}

// bytesLeft is what the app's keys, pending ones too, and its reservation leave of its room in the arc.
func (p *part) bytesLeft() int64 {
	u := p.usageOf(p.txn.App)
	return p.shareAfterLoans() - max(u.keyBytes()+u.overhead.Reserved, p.reserved.claim(p.txn.App)-p.mostReserved(0))
}

// tellRoom answers AskRoom and AskDebt. What it calls free leaves some of the overdraft for the writes to come,
// and includes what pins keep, since they give way.
func (p *part) tellRoom() wire.OpResult {
	if c := &p.cells[0]; c.name.Key != (wire.ID{}) {
		return wire.OpResult{Number: owedBy(&c.head)}
	}
	free, passing := p.freeRoom()
	result := wire.OpResult{Number: free, Version: uint64(max(min(passing, free+passing), 0))}
	if result.More = p.dealsInLoans(); !result.More {
		if !p.recount.over() {
			result.Item = 1
		}
		return result
	}
	_, margin := p.margin()
	result.Item = uint64(max(min(p.lendable(), PartsOf(p.entry.Signed.Grant.Terms(), result.Number+margin-2*keyOverhead)), 0))
	result.Keys = p.someLoans()
	p.someCounts(p.debtsPrefix(p.txn.App), 1, func(key []byte, parts int64) {
		result.Items = []wire.Item{{ID: uint64(parts), Value: slices.Clone(key[len(key)-2*idBytes:])}}
	})
	return result
}

// freeRoom is bytesLeft, less what remembered requests take of that in passing.
func (p *part) freeRoom() (free, passing int64) {
	u, kept := p.usageOf(p.txn.App), p.pinsOf(p.txn.App).keptBytes()
	passing = max(u.overhead.Bytes-kept-p.overdraftFor(writeOverdraft)*3/4-u.overhead.Reserved, 0)
	return p.bytesLeft() - passing, passing
}

func (p *part) someLoans() (loans []wire.Listed) {
	p.someCounts(p.debtorsPrefix(p.txn.App), maxBorrowers, func(key []byte, parts int64) {
		loans = append(loans, wire.Listed{Name: wire.Name{Group: idOf(key, 3), Key: idOf(key, 2)}, Number: parts})
	})
	return loans
}

// someCounts begins where the request's id falls, so that no loans can hide others for long.
func (p *part) someCounts(prefix []byte, most int, visit func(key []byte, parts int64)) {
	all, first := kv.Prefixed(prefix), slices.Concat(prefix, p.txn.ID[:])
	for _, within := range []kv.Range{{Start: first, End: all.End}, {Start: all.Start, End: first}} {
		scanSome(&p.layer, within, most, func(key, value []byte) bool {
			var count wire.Usage
			decode(value, &count)
			visit(key, count.Bytes)
			most--
			return true
		})
	}
}

// DebtOf is one loan that the arc which has answered AskRoom still owes, with 0 parts if it names none.
func DebtOf(room *wire.OpResult) (borrower, lender wire.ID, parts int64) {
	if len(room.Items) != 1 || len(room.Items[0].Value) != 2*idBytes {
		return borrower, lender, 0
	}
	debt := &room.Items[0]
	return wire.ID(debt.Value), wire.ID(debt.Value[idBytes:]), int64(min(debt.ID, WholeQuota))
}

// checkLoan checks what run did to a loan's counters. A borrower may be over its allowance, so the
// room for its counter is not checked. The limit on what it owes bounds how many it has.
func (p *part) checkLoan(overhead int) failure {
	for i := range p.cells {
		c := &p.cells[i]
		owed := owedBy(&c.head) - owedBy(&c.before)
		if !p.dealsInLoans() || c.want.Delta > 0 && !p.mayLend(c) || owed > 0 && p.loanCount(p.owedKey(c.key))+owed > WholeQuota>>p.Arc.Depth {
			return cannotLend
		}
	}
	return p.roomFor(0, overhead, reliefOverdraft)
}

// mayLend judges the end that gives. A device of a few groups may only borrow for those, or repay a loan.
func (p *part) mayLend(c *cell) bool {
	grant := &p.entry.Signed.Grant
	if d := grant.Device; d != nil && len(d.Groups) > 0 && !slices.Contains(d.Groups, c.name.Key) && lentBy(&c.head) > 0 {
		return false
	}
	_, margin := p.margin()
	passing := max(p.usageOf(p.txn.App).overhead.Bytes-writeOverdraft, 0)
	return c.want.Delta <= p.lendable() && BytesOf(grant.Terms(), c.want.Delta)+keyOverhead <= p.bytesLeft()+margin-passing
}

// RoomWanted is enough bytes for a transaction that an arc has refused, or 0 if no loan can help it.
func RoomWanted(t *wire.Txn, refusal *wire.Result) int64 {
	bytes := int64(t.Msgsize() + len(t.Ops)*(keyOverhead+itemOverhead+memoBytes))
	detail, _, _ := strings.Cut(refusal.Detail, usageNoteBegins)
	switch why := (failure{refusal.Verdict, detail}); {
	case isLoan(t):
	case why == quotaUsed && isPin(t):
		return bytes + roomToPin(&t.Ops[0])
	case why == quotaUsed && isReserve(t):
		levels, _ := levelsOf(&t.Ops[0])
		return neededUpTo(levels.Sum(), refusal)
	case why == quotaUsed:
		for i := range t.Ops {
			if op := &t.Ops[i]; !refusal.Arc.Contains(op.Name.Position(t.App)) {
				bytes -= int64(len(op.Value) + len(op.Label)) // the other arcs keep those
			}
		}
		return bytes
	case why == overdraftUsed && Writes(t) && slices.ContainsFunc(t.Ops, func(op wire.Op) bool { return op.Kind == wire.OpGet }):
		return neededUpTo(3*bytes+replyBytes, refusal)
	case why == overdraftUsed:
		return neededUpTo(3*bytes, refusal) // each half of the arc may store a copy
	}
	return 0
}
