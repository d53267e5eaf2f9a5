package txn

import (
	"encoding/binary"
	"math"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Both entries of a payment take their id and date from the signed attempt, which is all that two arcs have in common. So
// entries arrive out of the order of their dates, by hours if an arc was out. A history therefore keeps a tally, and each
// entry notes it as it stood before. From those a get finds a period without reading the rest. models/statement.pml has the argument.

const (
	// MaxNoteBytes bounds a payment's note, before sealing.
	MaxNoteBytes = 1 << 10
	// MaxBackdating is how far a payment's date may lie before any arc's vote on it.
	MaxBackdating = MaxLife / 2
	// periodItems bounds a page of a period.
	periodItems = 4 * MaxPage

	paymentBytes = BylineBytes + 4*8
	// longForm, as the first byte of an entry's time, says that a Transaction and a tally follow. Rules before 8 stored none.
	longForm      = 0x40
	longFormBytes = idBytes + 2*8
	// HistoryTallyBytes is the length of a history's own value.
	HistoryTallyBytes = 3 * 8
)

// HistoryTally sums up a run of a history's entries.
type HistoryTally struct {
	// Net is what they have added to the account, and Latest the last of their dates.
	Net    int64
	Latest wire.Time
	// Disorder is the most by which one is dated before an earlier one. Entries do not note it.
	Disorder wire.Time
}

func appendNumbers(buf []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		buf = binary.BigEndian.AppendUint64(buf, uint64(n))
	}
	return buf
}

func numberAt(data []byte, i int) int64 { return int64(binary.BigEndian.Uint64(data[8*i:])) }

func (t HistoryTally) encode() []byte {
	return appendNumbers(nil, t.Net, int64(t.Latest), int64(t.Disorder))
}

// ParseHistoryTally gives zero for a value that is absent or malformed.
func ParseHistoryTally(value []byte) HistoryTally {
	if len(value) != HistoryTallyBytes {
		return HistoryTally{}
	}
	return HistoryTally{numberAt(value, 0), wire.Time(numberAt(value, 1)), wire.Time(numberAt(value, 2))}
}

// Payment is an entry of a history. Its Author is the payer, and its Generation that of its note.
type Payment struct {
	Byline
	To     wire.ShortID
	Amount int64
	// Pass signed it, or is 0 if the owner did.
	Pass wire.ShortID
	// Time is sent as 0, but by an import. Voters then fill it in, and the Transaction, which begins the attempt's hash.
	Time        wire.Time
	Transaction wire.ID
	// Long is whether it has room for that and for Before, the tally of the entries before it, which is always the voters' own.
	Long   bool
	Before HistoryTally
	Note   []byte
}

// Encode gives the entry.
func (p *Payment) Encode() []byte {
	entry := p.Append(make([]byte, 0, paymentBytes+longFormBytes+len(p.Note)))
	entry = appendNumbers(entry, int64(p.To), p.Amount, int64(p.Pass), int64(p.Time))
	if p.Long {
		entry[paymentBytes-8] = longForm
		entry = appendNumbers(append(entry, p.Transaction[:]...), p.Before.Net, int64(p.Before.Latest))
	}
	return append(entry, p.Note...)
}

// ParsePayment gives zero for an entry that is malformed.
func ParsePayment(entry []byte) Payment {
	if len(entry) < paymentBytes {
		return Payment{}
	}
	fields, rest := entry[BylineBytes:], entry[paymentBytes:]
	p := Payment{
		Byline: BylineOf(entry), To: wire.ShortID(numberAt(fields, 0)), Amount: numberAt(fields, 1), Pass: wire.ShortID(numberAt(fields, 2)),
		Time: wire.Time(numberAt(fields, 3)), Long: entry[paymentBytes-8] == longForm && len(rest) >= longFormBytes, Note: rest,
	}
	if p.Long {
		p.Time, p.Transaction, p.Note = p.Time<<8>>8, wire.ID(rest), rest[longFormBytes:]
		p.Before = HistoryTally{Net: numberAt(rest[idBytes:], 0), Latest: wire.Time(numberAt(rest[idBytes:], 1))}
	}
	return p
}

// netFor is what the payment adds to an account.
func (p *Payment) netFor(account wire.ID) int64 {
	if _, holder := AccountOf(account); p.Author == holder {
		return -p.Amount
	}
	return p.Amount
}

// paymentDate is when the request was made, as far as its deadline bears that out. No arc votes yes after a deadline, or long before.
func paymentDate(t *wire.Txn) wire.Time {
	return min(max(t.Birth(), t.Deadline.Add(-MaxBackdating)), t.Deadline)
}

// enter gives an op as it is stored. If that adds to a history, it also gives the history's new tally.
func (p *part) enter(c *cell, op *wire.Op) (stored *wire.Op, tally []byte) {
	switch {
	case !isRecordOf(RecordHistory, op.Name):
		return op, nil
	case op.Kind == wire.OpTrim && c.head.Kind == wire.KindCollection && c.refusesTrim(op).verdict == 0:
		return c.leaveStub(&p.draft, op), nil
	case op.Kind != wire.OpInsert || len(op.Value) < paymentBytes:
		return op, nil
	}
	payment, before := ParsePayment(op.Value), ParseHistoryTally(c.head.Value)
	if len(c.head.Value) == 0 && c.head.Number > 0 { // earlier rules dated those by their blocks
		before.Latest = p.Time
	}
	if payment.Time == 0 {
		payment.Time, payment.Transaction = paymentDate(p.txn), wire.ID(p.body[:])
	}
	payment.Long, payment.Before = true, before
	stored = new(*op)
	stored.Value = payment.Encode()
	after := HistoryTally{before.Net + payment.netFor(c.name.Group), max(before.Latest, payment.Time), max(before.Disorder, before.Latest-payment.Time)}
	return stored, after.encode()
}

// leaveStub turns the last entry that a trim would drop into one with no payer, and the latest date of them all. An export then
// shows the trim too. It gives the trim of the rest.
func (c *cell) leaveStub(d *draft, trim *wire.Op) *wire.Op {
	within := itemsBetween(c.key, c.head.Trimmed, max(trim.Item, c.head.Trimmed))
	within.Backward = true
	dropped, _, _ := readItems(d.reader(), within, 1, pageBytes)
	if len(dropped) == 0 || len(dropped[0].Value) < paymentBytes {
		return trim
	}
	last := ParsePayment(dropped[0].Value)
	stub := Payment{Time: max(last.Time, last.Before.Latest), Long: last.Long, Before: last.Before}
	stub.Before.Net += last.netFor(c.name.Group)
	c.setItem(d, itemKey(c.key, dropped[0].ID), encodeItem(dropped[0].Value), encodeItem(stub.Encode()))
	rest := *trim
	rest.Item = dropped[0].ID - 1
	return &rest
}

// wantsPeriod reports whether a get asks for a history's entries that may be dated from Min until before Max.
func wantsPeriod(op *wire.Op) bool {
	return op.Min != nil && op.Max != nil && isRecordOf(RecordHistory, op.Name)
}

// readPeriod gives a page of them, and as its Value, a tally. The first page's has the Latest of all that came before it, trimmed
// entries too. The Nets of all the pages sum to what the account has gained from there on, as of the first.
func (c *cell) readPeriod(state kv.Reader, op *wire.Op, result *wire.OpResult, room int) (bytes int) {
	whole, after := ParseHistoryTally(c.head.Value), max(op.Item, c.head.Trimmed)
	var told HistoryTally
	if op.Item == 0 {
		after, told = c.seek(state, whole, wire.Time(*op.Min))
		told.Net = whole.Net - told.Net
	}
	state.Scan(itemsBetween(c.key, after, math.MaxUint64), func(key, value []byte) bool {
		item := decodeItem(key, value)
		payment, size := ParsePayment(item.Value), len(value)+idBytes
		if payment.Author == 0 && payment.Amount == 0 { // see leaveStub
			told.Latest = max(told.Latest, payment.Time)
			return true
		}
		if payment.Long && payment.Before.Latest-whole.Disorder >= wire.Time(*op.Max) {
			return false
		}
		if result.More = len(result.Items) == periodItems || bytes+size > room; result.More {
			return false
		}
		if result.Items, bytes = append(result.Items, item), bytes+size; !payment.Long {
			told.Net += payment.netFor(op.Name.Group)
		}
		return true
	})
	result.Value = told.encode()
	return bytes
}

// seek gives an id up to which every entry is dated before a time, and their tally. It passes no entry that lacks one, unless it passes all such.
func (c *cell) seek(state kv.Reader, whole HistoryTally, from wire.Time) (after uint64, passed HistoryTally) {
	if len(c.head.Value) > 0 && whole.Latest < from {
		return c.head.Version, whole
	}
	next := func(id uint64) (found uint64, payment Payment) {
		state.Scan(itemsBetween(c.key, id, math.MaxUint64), func(key, value []byte) bool {
			item := decodeItem(key, value)
			found, payment = item.ID, ParsePayment(item.Value)
			return false
		})
		return found, payment
	}
	first, payment := next(c.head.Trimmed)
	if first == 0 {
		return c.head.Trimmed, whole
	}
	after, passed = c.head.Trimmed, payment.Before
	for low, high := first, c.head.Version; low < high; {
		middle := low + (high-low)/2
		switch id, payment := next(middle); {
		case id == 0 || payment.Long && payment.Before.Latest >= from:
			high = middle
		case payment.Long:
			low, after, passed = id, id-1, payment.Before
		default:
			low = id
		}
	}
	return after, passed
}
