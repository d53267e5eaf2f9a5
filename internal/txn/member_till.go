package txn

import "github.com/lanternfield/ringcohort/internal/wire"

// A till is an account whose group has keys too. So a purchase has one group that its buyer may not lock, whose arc votes
// last, and applies the goods and the credit in one step. The price is the counter that has the group's own name.
// models/till.pml has the argument.

var (
	noPrice    = failure{wire.VerdictCheckFailed, "the till has no price"}
	wrongPrice = failure{wire.VerdictCheckFailed, "the payment must be the till's price for each new key, and for each unit that is taken"}
)

// isOfAccount reports whether a name is that of an account's money or history, which no buyer may read.
func isOfAccount(name wire.Name) bool {
	kind, _ := RecordOf(name)
	return kind == RecordFunds || kind == RecordLimit || kind == RecordHistory
}

func priceOf(till wire.ID) wire.Name { return wire.Name{Group: till, Key: till} }

func isDraw(op *wire.Op) bool {
	return op.Kind == wire.OpAdd && -MaxAmount <= op.Amount && op.Amount < 0 && op.Min != nil && *op.Min >= 0
}

// mayBuyWith allows what a poster may do to values, and draws, but nothing to the price.
func mayBuyWith(op *wire.Op) bool {
	return op.Name != priceOf(op.Name.Group) && (isDraw(op) || op.Kind == wire.OpPut || op.Kind == wire.OpDelete || onlyExpiry(op))
}

// priceIsChanging reports whether an intent may already have changed it. A buyer takes no lock, and so must wait.
func (p *part) priceIsChanging(s standing) bool {
	return s.Right == RightBuy && !changesPasses(p.txn) && changing(decodeHead(p.layer.Get(recordKey(p.txn.App, priceOf(s.group)))))
}

// checkPrices follows a run of the ops.
func (p *part) checkPrices() failure {
	for i := 0; p.txn.Acting.ByMember() && i < len(p.standings()); i++ {
		till := &p.standings()[i]
		if till.Right != RightBuy {
			continue
		}
		units, paid := p.purchaseAt(till.group)
		switch price := decodeHead(p.layer.Get(recordKey(p.txn.App, priceOf(till.group)))); {
		case units == 0:
		case price.Kind != wire.KindCounter:
			return noPrice
		case paid%units != 0 || paid/units != price.Number:
			return wrongPrice
		}
	}
	return failure{}
}

// purchaseAt counts what the run has taken from a till, and paid into it. A key that had lapsed is new.
func (p *part) purchaseAt(till wire.ID) (units, paid int64) {
	for i := range p.cells {
		if c := &p.cells[i]; c.name.Group == till && !IsRecord(c.name) && c.before.Kind == wire.KindAbsent && c.head.Kind == wire.KindValue {
			units++
		}
	}
	for j := range p.txn.Ops {
		switch op := &p.txn.Ops[j]; {
		case op.Kind != wire.OpAdd || op.Name.Group != till:
		case IsRecord(op.Name):
			paid += op.Amount
		default:
			units -= op.Amount
		}
	}
	return units, paid
}
