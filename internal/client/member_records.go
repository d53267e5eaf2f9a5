package client

import (
	"cmp"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/crypto/curve25519"
	"golang.org/x/crypto/nacl/box"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Above the keyring, a record is a key with a reserved name and a value in JSON, which holds no secret and no generation.
// So exports and imports carry records as they do any key, into an app with other secrets too.

const (
	recordPrefix  = ".ringcohort/"
	accountPrefix = recordPrefix + "account/"
	// blindedPrefix names a group by its id, which is all that a member may know of its groups.
	blindedPrefix = recordPrefix + "blinded/"
	// Roster is the group that has an app's members and their invitations.
	Roster = recordPrefix + "members"
)

var recordKinds = map[txn.RecordKind]string{
	txn.RecordGrant: "grant", txn.RecordSecrets: "secrets", txn.RecordFunds: "funds",
	txn.RecordLimit: "limit", txn.RecordHistory: "history", txn.RecordMember: "member", txn.RecordPasses: "passes",
}

// Record names one.
type Record struct {
	Kind txn.RecordKind
	// Of is the group, or the name of a txn.RecordMember.
	Of string
	// Member is that of a grant, or of a list of passes.
	Member wire.ShortID
}

// Key is the name that ops and exports use.
func (r Record) Key() string {
	key := recordPrefix + recordKinds[r.Kind] + "/"
	if r.Kind == txn.RecordGrant || r.Kind == txn.RecordPasses {
		key += r.Member.String() + "/"
	}
	return key + r.Of
}

// ParseRecord undoes Key.
func ParseRecord(key string) (r Record, ok bool) {
	rest, reserved := strings.CutPrefix(key, recordPrefix)
	if !reserved {
		return r, false
	}
	name, rest, _ := strings.Cut(rest, "/")
	for kind := range recordKinds {
		if recordKinds[kind] == name {
			r = Record{Kind: kind, Of: rest}
		}
	}
	if r.Kind == txn.RecordGrant || r.Kind == txn.RecordPasses {
		address, group, _ := strings.Cut(rest, "/")
		r.Member, _ = ParseAddress(address)
		r.Of = group
	}
	return r, r.Of != "" && r.Key() == key
}

// BlindedRecord is txn.RecordOf, for a name that a listing could not read.
func BlindedRecord(blinded string) (txn.RecordKind, wire.ShortID) {
	name, _ := parseBlinded(blinded)
	return txn.RecordOf(name)
}

// ParseAddress reads a member's address: 16 hexadecimal digits.
func ParseAddress(text string) (address wire.ShortID, ok bool) {
	if text == "" || address.UnmarshalText([]byte(text)) != nil {
		return 0, false
	}
	return address, address != 0
}

// AccountGroup names the group of a member's account.
func AccountGroup(member wire.ShortID, currency string) string {
	return accountPrefix + member.String() + "/" + currency
}

// ParseAccount undoes AccountGroup.
func ParseAccount(group string) (member wire.ShortID, currency string, ok bool) {
	rest, reserved := strings.CutPrefix(group, accountPrefix)
	if !reserved {
		return 0, "", false
	}
	address, currency, _ := strings.Cut(rest, "/")
	member, ok = ParseAddress(address)
	return member, currency, ok
}

func (k *keyring) membersGroup(group string) wire.ID {
	if member, currency, ok := ParseAccount(group); ok {
		blinded := k.sum(k.members.namer, useRecord, currency)
		return txn.AccountGroup(wire.ShortIDOf(blinded[:]), member)
	}
	if group == Roster {
		return txn.Roster
	}
	var id wire.ID
	if text, ok := strings.CutPrefix(group, blindedPrefix); ok && id.UnmarshalText([]byte(text)) == nil {
		return id
	}
	return k.sum(k.members.namer, useGroup, group)
}

func (k *keyring) recordName(r Record) wire.Name {
	if r.Kind == txn.RecordMember {
		blinded := k.blind(useRecord, "member "+r.Of)
		return txn.RecordName(txn.Roster, r.Kind, wire.ShortIDOf(blinded[:]))
	}
	return txn.RecordName(k.group(r.Of), r.Kind, r.Member)
}

// OnRecords lets a transaction name records.
func OnRecords(t Txn) Txn {
	t.records = true
	return t
}

// WithRecords makes a file's clients scan and take records as other keys, which exports and imports need.
func WithRecords(a *App) { a.records = true }

// WithSecrets makes a file's scans show each group's record of its secrets.
func WithSecrets(a *App) { a.secrets = true }

// WrittenBy has the owner's op restore what a member wrote.
func WrittenBy(author string, op Op) Op {
	op.Author = author
	return op
}

// GetPeriod reads a page of a history's entries that may be dated from one time until before another. The result's Value is a txn.HistoryTally.
func GetPeriod(history string, from, to wire.Time, after uint64) Op {
	return Op{Kind: OpGet, Key: history, Min: new(int64(from)), Max: new(int64(to)), Item: after, period: true}
}

// Records reads a page of a group's records, from those of one kind on.
func (c *Client) Records(group string, kind txn.RecordKind, after string, timeout time.Duration, done func(Page, error)) (cancel func()) {
	from, err := parseCursor(after)
	if err != nil {
		return later(c, done, err)
	}
	from.after = cmp.Or(from.after, txn.RecordName(c.keys.group(group), kind, 0))
	from.at = from.after.Position(c.keys.app)
	return c.page(from, wire.Op{Kind: wire.OpList}, MaxPageItems, timeout, done)
}

// hides reports whether a page leaves out a stored key. No export has generations or invitations.
func (c *Client) hides(page wire.OpKind, name wire.Name) bool {
	kind, _ := txn.RecordOf(name)
	if kind == txn.RecordPasses && name.Group != txn.Roster { // those follow from the roster's
		return true
	}
	if kind == 0 || page == wire.OpList { // that reaches records only if it was asked to
		return c.keys.isRecord(name)
	}
	if kind == txn.RecordSecrets {
		return c.keys.members == nil || !c.keys.members.showsSecrets
	}
	return !c.records || kind == txn.RecordGrant && name.Group == txn.Roster
}

// Right is what a member may do in a group.
type Right string

// The rights. An app grants the first four.
const (
	RightRead    Right = "read"
	RightPost    Right = "post"
	RightWrite   Right = "write"
	RightBuy     Right = "buy"
	RightAccount Right = "account"
	RightTake    Right = "take"
	RightOfficer Right = "officer"
)

// rights is in the order of txn.Right.
var rights = []Right{"", RightRead, RightPost, RightWrite, RightAccount, RightTake, RightOfficer, RightBuy}

// GrantRecord is a grant's value. A get has the generation that it opens as its Number.
type GrantRecord struct {
	Right       Right        `json:"right"`
	Pass        wire.ShortID `json:"pass"`
	BudgetBytes int64        `json:"budget_bytes"`
	// Invitation is the file that a guest takes, and Seal the guest's secret, which is never stored.
	Invitation []byte        `json:"invitation,omitzero"`
	Seal       identity.Seed `json:"seal,omitzero"`
	// Groups are those that a member's grant in the Roster lists.
	Groups []string `json:"groups,omitzero"`
}

// SecretsRecord is the value of a group's txn.Secrets.
type SecretsRecord struct {
	Present txn.Generation `json:"present"`
	Next    txn.Generation `json:"next"`
}

// PaymentRecord is an entry of a history.
type PaymentRecord struct {
	From   wire.ShortID `json:"from"`
	To     wire.ShortID `json:"to"`
	Amount int64        `json:"amount"`
	Pass   wire.ShortID `json:"pass,omitzero"`
	Time   wire.Time    `json:"time_ms,omitzero"`
	// Transaction is zero in a payment of version 0.5 or earlier.
	Transaction wire.ID `json:"transaction,omitzero"`
	Note        []byte  `json:"note_base64,omitempty"`
	// Unreadable is set if the payer sent junk for a note.
	Unreadable bool `json:"unreadable,omitzero"`
}

// sealRecord leaves a payment's ops with no label, as voters insist, and a grant that is only sealed again.
func (k *keyring) sealRecord(random *rand.Rand, op *Op, sealed *wire.Op) *Error {
	kind, member := txn.RecordOf(sealed.Name)
	if !k.isMember() && !op.paying && !op.KeepTTL && kind != txn.RecordPasses {
		sealed.Label = k.seal(random, useLabel, sealed.Name.Key, []byte(op.Key))
	}
	if len(op.Value) == 0 {
		return nil
	}
	var err error
	switch kind {
	case txn.RecordPasses:
		var passes txn.Passes
		err = json.Unmarshal(op.Value, &passes)
		sealed.Value = passes.Encode()
	case txn.RecordGrant:
		sealed.Value, err = k.sealGrant(random, sealed.Name.Group, member, op.Value)
	case txn.RecordSecrets:
		sealed.Value, err = k.sealSecrets(sealed.Name.Group, op)
	case txn.RecordHistory:
		sealed.Value, err = k.sealPayment(random, sealed.Name.Group, op.Value)
	default:
		sealed.Value = k.seal(random, useValue, sealed.Name.Key, op.Value)
	}
	if err != nil {
		return Errorf(CodeInvalid, "the record %q cannot be written: %v", op.Key, err)
	}
	return nil
}

func (k *keyring) openRecord(name wire.Name, value []byte) ([]byte, error) {
	switch kind, _ := txn.RecordOf(name); kind {
	case txn.RecordGrant:
		stored := txn.ParseRights(value)
		grant := GrantRecord{Right: rights[int(stored.Right)%len(rights)], Pass: stored.Pass, BudgetBytes: stored.Budget}
		if stored.Right == txn.RightTake && k.isMember() {
			grant.Invitation, _ = k.openGrant(name.Group, stored.Sealed) // it is then no app file
		}
		for rest := stored.Sealed; name.Group == txn.Roster && stored.Right != txn.RightTake && len(rest) >= len(wire.ID{}); rest = rest[len(wire.ID{}):] {
			grant.Groups = append(grant.Groups, blindedPrefix+wire.ID(rest).String())
		}
		return json.Marshal(grant)
	case txn.RecordPasses:
		return json.Marshal(txn.ParsePasses(value))
	case txn.RecordSecrets:
		stored := txn.ParseSecrets(value)
		return json.Marshal(SecretsRecord{stored.Present, stored.Next})
	case txn.RecordHistory:
		return k.openPayment(name.Group, txn.ParsePayment(value))
	}
	return k.open(useValue, name.Key, value)
}

func (k *keyring) sealGrant(random *rand.Rand, group wire.ID, member wire.ShortID, value []byte) ([]byte, error) {
	var grant GrantRecord
	if err := json.Unmarshal(value, &grant); err != nil || k.isMember() { // voters refuse a member's
		return nil, err
	}
	stored := txn.Rights{Generation: k.keysOf(group).next, Right: txn.Right(max(slices.Index(rights, grant.Right), 0)), Pass: grant.Pass, Budget: max(grant.BudgetBytes, 0)}
	if group == txn.Roster && grant.Right != RightTake {
		for _, listed := range grant.Groups {
			id := k.group(listed)
			stored.Sealed = append(stored.Sealed, id[:]...)
		}
		return stored.Encode(), nil
	}
	plain, secret := grant.Invitation, grant.Seal
	if grant.Right != RightTake {
		l := newLadder(func(sealing uint8) wire.ID { return k.rootOf(group, sealing) }, stored.Generation)
		plain, secret = l.encode(k.blindingOf(group)), k.passSecret(member, grant.Pass)
	}
	sealer := newSealer(k.derive(secret, "ringcohort sealing 1"))
	stored.Sealed = sealAfter(nil, sealer, 0, random, k.binding(useRecord, 0, group), plain)
	return stored.Encode(), nil
}

func (k *keyring) openGrant(group wire.ID, sealed []byte) ([]byte, error) {
	return openAfter(0, k.sealers[k.newest][0], k.binding(useRecord, 0, group), sealed)
}

func (k *keyring) sealSecrets(group wire.ID, op *Op) (value []byte, err error) {
	var given SecretsRecord
	if err := json.Unmarshal(op.Value, &given); err != nil {
		return nil, err
	}
	stored := txn.Secrets{Present: given.Present, Next: given.Next}
	record, _ := ParseRecord(op.Key)
	if _, _, account := ParseAccount(record.Of); account {
		stored.NoteKey, _, err = k.noteKeys(group, given.Present)
	}
	return stored.Encode(), err
}

// noteKeys is an account's pair for notes. It changes with the account's secret, so a lost phone opens no later note.
func (k *keyring) noteKeys(group wire.ID, generation txn.Generation) (public, private []byte, err error) {
	if private, err = k.groupKey(k.keysOf(group), generation, "ringcohort notes 1"); err == nil {
		public, err = curve25519.X25519(private, curve25519.Basepoint)
	}
	return public, private, err
}

// randomBytes reads a host's generator, so that a simulated run can be played again.
type randomBytes struct{ *rand.Rand }

func (r randomBytes) Read(into []byte) (int, error) {
	for i := range into {
		into[i] = byte(r.Uint32())
	}
	return len(into), nil
}

func (k *keyring) sealPayment(random *rand.Rand, group wire.ID, value []byte) (entry []byte, err error) {
	var p PaymentRecord
	if err := json.Unmarshal(value, &p); err != nil {
		return nil, err
	}
	stored := txn.Payment{Byline: txn.Byline{Author: p.From}, To: p.To, Amount: p.Amount, Pass: p.Pass, Time: p.Time, Transaction: p.Transaction, Long: p.Time != 0}
	g, noted := k.keysOf(group), len(p.Note) > 0 || p.Unreadable
	if noted || g.right == txn.RightAccount { // a payment that was denied must not apply under a later grant
		stored.Generation = g.present
	}
	switch {
	case !noted:
	case k.isStale(group):
		k.withholdNote(&stored, len(p.Note)+box.AnonymousOverhead)
	case p.Unreadable || len(g.noteKey) != curve25519.PointSize: // with no key there is no account, and voters say so
		stored.Note = []byte{0}
	default:
		stored.Note, err = box.SealAnonymous(nil, p.Note, (*[curve25519.PointSize]byte)(g.noteKey), randomBytes{random})
	}
	return stored.Encode(), err
}

// openPayment gives the entry even with an error, which is that the file lacks the secret of its note. A payer's junk is no error.
func (k *keyring) openPayment(group wire.ID, stored txn.Payment) (entry []byte, err error) {
	p := PaymentRecord{From: stored.Author, To: stored.To, Amount: stored.Amount, Pass: stored.Pass, Time: stored.Time, Transaction: stored.Transaction}
	opened := len(stored.Note) == 0
	if !opened && stored.Generation != 0 {
		var public, private []byte
		if public, private, err = k.noteKeys(group, stored.Generation); err == nil {
			p.Note, opened = box.OpenAnonymous(nil, stored.Note, (*[curve25519.PointSize]byte)(public), (*[curve25519.ScalarSize]byte)(private))
		}
	}
	p.Unreadable = !opened
	entry, _ = json.Marshal(p) // it has only numbers and bytes
	return entry, err
}
