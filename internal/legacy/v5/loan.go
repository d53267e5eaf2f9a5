package v5

import (
	"encoding/binary"
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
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
	// wholeQuota is a quota in the parts that loans are counted in, so that they follow a new card's quota.
	wholeQuota = 1 << 20
	// An arc keeps one part in keptShare of its own share.
	keptShare = 8
	// maxBorrowers bounds the loans that an ask lists.
	maxBorrowers = 8
	// An arc lends a restore one part in marginShare of its share, and marginBytes, that it does not have.
	marginShare = 16
	marginBytes = 512
)

var cannotLend = failure{wire.VerdictFull, "that much of the app's quota cannot be moved between these arcs"}

// lend is the ops that move parts of the quota from one group's arc to another's. A loan the other way repays it.
func lend(from, to wire.ID, parts int64) []wire.Op {
	return []wire.Op{
		{Kind: wire.OpLend, Name: wire.Name{Group: from, Key: to}, Amount: parts},
		{Kind: wire.OpLend, Name: wire.Name{Group: to, Key: from}, Amount: -parts},
	}
}

// askDebt is the op that asks a borrower's arc how many parts it owes a lender, at most. They are its result's Number.
func askDebt(lender, borrower wire.ID) []wire.Op {
	return []wire.Op{{Kind: wire.OpLend, Name: wire.Name{Group: borrower, Key: lender}}}
}

// writeOff is the ops that cut a loan down to some parts, if its borrower owes no more. The two ends differ only
// if an arc has lost writes. Both are locked, so no loan is half done, and a borrower that lies could as well repay.
func writeOff(lender, borrower wire.ID, parts int64) []wire.Op {
	return []wire.Op{
		{Kind: wire.OpLend, Name: wire.Name{Group: lender, Key: borrower}, Max: new(parts)},
		{Kind: wire.OpLend, Name: wire.Name{Group: borrower, Key: lender}, Min: new(-parts)},
	}
}

func writesOff(op *wire.Op) bool { return op.Kind == wire.OpLend && (op.Min != nil || op.Max != nil) }

func asksRoom(op *wire.Op) bool { return op.Kind == wire.OpLend && op.Amount == 0 && !writesOff(op) }

func sameBound(a, b *int64) bool { return a == b || a != nil && b != nil && *a == *b }

// isLoan reports whether a transaction is just what AskRoom, askDebt, lend or writeOff gives.
func isLoan(t *wire.Txn) bool {
	if len(t.Checks) > 0 || len(t.Ops) == 0 || t.Ops[0].Kind != wire.OpLend {
		return false
	}
	first := &t.Ops[0]
	want := askDebt(first.Name.Key, first.Name.Group) // AskRoom names no lender
	switch {
	case first.Name.Group == first.Name.Key:
	case first.Amount > 0 && first.Amount <= wholeQuota:
		want = lend(first.Name.Group, first.Name.Key, first.Amount)
	case first.Max != nil && *first.Max >= 0 && *first.Max <= wholeQuota:
		want = writeOff(first.Name.Group, first.Name.Key, *first.Max)
	}
	return slices.EqualFunc(t.Ops, want, func(a, b wire.Op) bool {
		return a.Kind == b.Kind && a.Name == b.Name && a.Amount == b.Amount && len(a.Label)+len(a.Value) == 0 && sameBound(a.Min, b.Min) && sameBound(a.Max, b.Max)
	})
}

func isLoanKey(key []byte) bool {
	return len(key) == prefixBytes+3*idBytes && space(key[1]) == spaceLoan
}

// bytesOf is some parts of a card's quota, rounded down.
func bytesOf(card *wire.Card, parts int64) int64 {
	quota, parts := int64(min(card.QuotaBytes, 1<<61)), min(max(parts, -wholeQuota), wholeQuota)
	return quota/wholeQuota*parts + quota%wholeQuota*parts/wholeQuota
}

// partsOf is how many whole parts of a card's quota some bytes make.
func partsOf(card *wire.Card, bytes int64) int64 {
	return int64(min(max(float64(bytes)/float64(card.QuotaBytes), 0), 1) * wholeQuota)
}

// lentKey names the count of the parts that an app has lent out of the arc, less those that it has borrowed.
func (b *block) lentKey(app wire.ID) []byte { return spaceUsage.key(b.Arc.Start, app, wire.ID{}) }

// owedKey names the count of what it owes to the stretch of the ring that has the other end of a loan.
func (b *block) owedKey(loan []byte) []byte {
	app, stretch := idOf(loan, 0), wire.ID{1}
	other := wire.Name{Group: idOf(loan, 2)}.Position(app)
	binary.BigEndian.PutUint64(stretch[1:], uint64(ring.ArcAt(other, b.Arc.Depth).Start))
	return spaceUsage.key(b.Arc.Start, app, stretch)
}

// debtorsPrefix begins the names of the counts that list the loans which an app has made from the arc.
func (b *block) debtorsPrefix(app wire.ID) []byte {
	return spaceUsage.key(b.Arc.Start, app, wire.ID{2})
}

// debtorKey names the count of what a loan's other end owes. That end comes first, since it is spread at random.
func (b *block) debtorKey(loan []byte) []byte {
	group, other := idOf(loan, 1), idOf(loan, 2)
	return slices.Concat(b.debtorsPrefix(idOf(loan, 0)), other[:], group[:])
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
}

// allowance is how much the app may store in the arc, or 0 for no bound.
func (p *part) allowance() int64 {
	card := &p.entry.Signed.Grant.Card
	if !p.rules5() || !card.WholeRing || card.QuotaBytes == 0 {
		return p.ownShare()
	}
	return max(p.shareAfterLoans(), 1)
}

func (p *part) ownShare() int64 {
	return int64(min(quotaIn(&p.entry.Signed.Grant.Card, p.Arc), 1<<62))
}

// shareAfterLoans is negative if a split has left the arc with more of its parent's loans than it can cover.
func (p *part) shareAfterLoans() int64 {
	return p.ownShare() - bytesOf(&p.entry.Signed.Grant.Card, p.loanCount(p.lentKey(p.txn.App)))
}

// dealsInLoans is false until the arc's counts are exact.
func (p *part) dealsInLoans() bool {
	card := &p.entry.Signed.Grant.Card
	return card.WholeRing && card.QuotaBytes > 0 && p.recount.over() && !p.Full
}

// margin is what the transaction may draw beyond what the arc has, in parts and in bytes.
func (p *part) margin() (parts, bytes int64) {
	if p.txn.Ops[0].Item == 0 {
		return 0, 0
	}
	return wholeQuota >> p.Arc.Depth / marginShare, p.ownShare()/marginShare + marginBytes
}

// lendable is the parts that the arc has beyond those that it keeps.
func (p *part) lendable() int64 {
	share := int64(wholeQuota >> p.Arc.Depth)
	margin, _ := p.margin()
	return share - share/keptShare + margin - p.loanCount(p.lentKey(p.txn.App))
}

// bytesLeft is what the app's keys, pending ones too, leave of its room in the arc.
func (p *part) bytesLeft() int64 {
	u := p.usageOf(p.txn.App)
	return p.shareAfterLoans() - u.keyBytes() - u.overhead.Reserved
}

// tellRoom answers AskRoom and askDebt. What it calls free leaves some of the overdraft for the writes to come,
// and includes what pins keep, since they give way.
func (p *part) tellRoom() wire.OpResult {
	if c := &p.cells[0]; c.name.Key != (wire.ID{}) {
		return wire.OpResult{Number: owedBy(&c.head)}
	}
	u := p.usageOf(p.txn.App)
	kept := p.pinsOf(p.txn.App).keptBytes()
	left, passing := p.bytesLeft(), max(u.overhead.Bytes-kept-writeOverdraft*3/4-u.overhead.Reserved, 0)
	result := wire.OpResult{Number: left - passing, Version: uint64(max(min(passing, left), 0))}
	if result.More = p.dealsInLoans(); !result.More {
		if !p.recount.over() {
			result.Item = 1
		}
		return result
	}
	_, margin := p.margin()
	result.Item = uint64(max(min(p.lendable(), partsOf(&p.entry.Signed.Grant.Card, result.Number+margin-2*keyOverhead)), 0))
	result.Keys = p.someLoans()
	return result
}

// someLoans begins where the request's id falls, so that no loans can hide others for long.
func (p *part) someLoans() (loans []wire.Listed) {
	prefix := p.debtorsPrefix(p.txn.App)
	all, first := kv.Prefixed(prefix), slices.Concat(prefix, p.txn.ID[:])
	for _, within := range []kv.Range{{Start: first, End: all.End}, {Start: all.Start, End: first}} {
		scanSome(&p.layer, within, maxBorrowers-len(loans), func(key, value []byte) bool {
			var count wire.Usage
			decode(value, &count)
			loans = append(loans, wire.Listed{Name: wire.Name{Group: idOf(key, 3), Key: idOf(key, 2)}, Number: count.Bytes})
			return true
		})
	}
	return loans
}

// checkLoan checks what run did to a loan's counters. A borrower may be over its allowance, so the
// room for its counter is not checked. The limit on what it owes bounds how many it has.
func (p *part) checkLoan(overhead int) failure {
	for i := range p.cells {
		c := &p.cells[i]
		owed := owedBy(&c.head) - owedBy(&c.before)
		if !p.dealsInLoans() || c.want.Delta > 0 && !p.mayLend(c) || owed > 0 && p.loanCount(p.owedKey(c.key))+owed > wholeQuota>>p.Arc.Depth {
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
	return c.want.Delta <= p.lendable() && bytesOf(&grant.Card, c.want.Delta)+keyOverhead <= p.bytesLeft()+margin-passing
}
