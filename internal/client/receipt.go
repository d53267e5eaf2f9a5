package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/commit"
	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Format 1 has no bridges, and has the checkpoints in every lineage.
const receiptFormat = 2

// Receipt proves that a transaction committed. It costs nothing until it is encoded, which any
// goroutine may do.
type Receipt struct {
	// trust never changes, so that a later checkpoint cannot cut the lineages off.
	trust  *identity.Trust
	txn    wire.Txn
	proofs []courier.Delivery
	// confirmation, if it is set, replaces the proofs. It is awaited only until stopped is closed, and not at all if that is nil.
	confirmation *commit.Confirmation
	stopped      <-chan struct{}
}

// ErrUnconfirmed is why a Receipt cannot be encoded.
var ErrUnconfirmed = errors.New("the write is saved, but an arc has not confirmed it to this client: resend it under its request id for a receipt")

// LetWait has a receipt's encoding wait for the arcs, until its client has stopped. It must not run on the client's own loop.
func LetWait(r *Receipt, stopped <-chan struct{}) {
	if r != nil {
		r.stopped = stopped
	}
}

func (r *Receipt) finalProofs() []courier.Delivery {
	if r.confirmation == nil {
		return r.proofs
	}
	if r.stopped != nil {
		select {
		case <-r.confirmation.Done:
		case <-r.stopped:
		}
	}
	select {
	case <-r.confirmation.Done:
		return r.confirmation.Proofs
	default:
		return nil
	}
}

// receiptFile holds records in their signed encoding. Names and values stay sealed.
type receiptFile struct {
	Format      int         `json:"receipt_format"`
	Ring        wire.Hash   `json:"ring"`
	Transaction []byte      `json:"transaction"`
	Proofs      []proofFile `json:"proofs"`
	// Checkpoints follow the charter, oldest first.
	Checkpoints [][]byte `json:"checkpoints,omitempty"`
}

type proofFile struct {
	Lineage []byte `json:"lineage"`
	Receipt []byte `json:"receipt"`
	// Checkpoints is how many of the file's lead to the lineage's anchor.
	Checkpoints uint `json:"checkpoints,omitempty"`
}

// MarshalJSON gives the file that VerifyReceipt reads. For a write across arcs it may wait until those have applied it.
func (r *Receipt) MarshalJSON() ([]byte, error) {
	proofs := r.finalProofs()
	if proofs == nil && r.confirmation != nil {
		return nil, ErrUnconfirmed
	}
	file := receiptFile{Format: receiptFormat, Ring: r.trust.Ring, Transaction: wire.Append(nil, &r.txn)}
	for _, checkpoint := range r.trust.Since(0) {
		file.Checkpoints = append(file.Checkpoints, wire.Append(nil, &checkpoint))
	}
	for i := range proofs {
		proof := &proofs[i]
		trust := r.trustFor(proof.Cohort)
		path := proof.Cohort.ShortProof(trust, 0)
		anchors := append(trust.TakenAnchor(proof.Cohort.Arc.Start), trust.AnchorPaths(proof.Cohort.Arc.Start, trust.Charter().Serial)...) // a device may check it
		file.Proofs = append(file.Proofs, proofFile{
			Lineage: wire.Append(nil, &wire.Lineage{Links: path.Links, Cohort: path.Cohort, Anchors: anchors}),
			Receipt: wire.Append(nil, &proof.Receipt), Checkpoints: uint(len(path.Checkpoints)),
		})
	}
	return json.Marshal(&file)
}

// trustFor leaves out any checkpoints that came after a cohort's yes and voided its proof.
func (r *Receipt) trustFor(cohort *lineage.Proved) *identity.Trust {
	trust := r.trust
	for !cohort.Follows(trust) && len(trust.Chain()) > 1 {
		trust = trust.Earlier(len(trust.Chain()) - 1)
	}
	return trust
}

// VerifyReceipt checks a receipt file against an app's charter, and describes what it proves.
func VerifyReceipt(scheme identity.Scheme, app *App, data []byte) (*Verified, error) {
	verified, err := verifyReceipt(scheme, app, data)
	if err != nil {
		return nil, Errorf(CodeInvalid, "the receipt is not valid: %v", err)
	}
	return verified, nil
}

func verifyReceipt(scheme identity.Scheme, app *App, data []byte) (*Verified, error) {
	var file receiptFile
	if err := parseJSON(data, &file); err != nil {
		return nil, err
	}
	today, err := identity.NewDeviceTrust(scheme, app.Charters...)
	if err != nil {
		return nil, err
	}
	today = today.ForReceipts()
	var body wire.Txn
	switch {
	case file.Format < 1 || file.Format > receiptFormat:
		return nil, fmt.Errorf("it has format %d, and this release reads formats 1 to %d", file.Format, receiptFormat)
	case file.Ring != today.Ring:
		return nil, errors.New("it is from another ring")
	case wire.Parse(file.Transaction, &body) != nil || txn.Validate(&body) != nil:
		return nil, errors.New("its transaction is damaged")
	case body.App != app.Grant.Card.App:
		return nil, fmt.Errorf("it is for another app, %s", body.App)
	}
	proofs, err := parseProofs(&file, today)
	if err != nil {
		return nil, err
	}
	verified := &Verified{Ring: today.Ring, App: body.App, Transaction: body.Hash()}
	uncovered := txn.Positions(&body)
	for _, proof := range proofs {
		receipt := &proof.receipt
		cohort, err := proof.checkFromFounding(scheme, app.Charters[0])
		if err != nil {
			return nil, err
		}
		result := &receipt.Results[0].Result
		repeat := result.Verdict == wire.VerdictDuplicate
		if result.Ticket.Body != verified.Transaction || !slices.ContainsFunc(txn.Positions(&body), cohort.Arc.Contains) {
			return nil, errors.New("a proof is about another transaction")
		}
		if !txn.ProvesPart(&body, result) && !repeat && result.Verdict != wire.VerdictRead {
			return nil, fmt.Errorf("arc %s did not say yes for good", cohort.Arc)
		}
		uncovered = slices.DeleteFunc(uncovered, func(p ring.Position) bool { return cohort.Arc.Contains(p) })
		if len(verified.Arcs) > 0 && verified.Repeat != repeat {
			return nil, errors.New("its arcs disagree on whether it was a repeat")
		}
		verified.Repeat = repeat
		// Retired keys can sign for a cohort of any epoch, so only the path to it shows their age.
		_, stale := proof.check(today, newDirectory(today, 1))
		verified.Arcs = append(verified.Arcs, VerifiedArc{
			Arc: cohort.Arc.String(), Epoch: cohort.Epoch, Height: receipt.Cert.Vote.Committed(),
			Time:   time.UnixMilli(int64(receipt.Cert.Vote.Commit.Time)).UTC(),
			Signed: len(receipt.Cert.Quorum.Signatures), Voters: len(cohort.Voters), Retired: stale != nil,
		})
	}
	if len(uncovered) > 0 {
		return nil, errors.New("some of its keys have no arc's yes")
	}
	verified.describe(newKeyring(app), &body)
	return verified, nil
}

type proof struct {
	path    wire.Lineage
	receipt wire.Receipt
}

// parseProofs also brings today up to the newest checkpoint that the file carries.
func parseProofs(whole *receiptFile, today *identity.Trust) ([]proof, error) {
	checkpoints := make([]wire.SignedCharter, len(whole.Checkpoints))
	for i, record := range whole.Checkpoints {
		if wire.Parse(record, &checkpoints[i]) != nil {
			return nil, errors.New("a checkpoint is damaged")
		}
	}
	proofs := make([]proof, len(whole.Proofs))
	for i, file := range whole.Proofs {
		p := &proofs[i]
		if wire.Parse(file.Lineage, &p.path) != nil || wire.Parse(file.Receipt, &p.receipt) != nil || len(p.receipt.Results) != 1 ||
			file.Checkpoints > uint(len(checkpoints)) {
			return nil, errors.New("a proof is damaged")
		}
		if file.Checkpoints > 0 {
			p.path.Checkpoints = checkpoints[:file.Checkpoints]
		}
		if err := today.AdoptAll(p.path.Checkpoints); err != nil {
			return nil, err
		}
	}
	return proofs, today.AdoptAll(checkpoints)
}

// checkFromFounding ignores later checkpoints than the proof's own, since a receipt outlives them.
func (p *proof) checkFromFounding(scheme identity.Scheme, charter wire.SignedCharter) (*lineage.Proved, error) {
	trust, err := identity.NewDeviceTrust(scheme, charter)
	if err != nil {
		return nil, err
	}
	trust = trust.ForReceipts()
	directory := newDirectory(trust, 1)
	directory.AcceptLoose = func(ring.Arc) bool { return true } // the second release saves such paths
	return p.check(trust, directory)
}

func newDirectory(t *identity.Trust, size int) *lineage.Directory {
	directory := lineage.NewDirectory(t, size)
	directory.NeedsLineage = lineage.NeverHolds
	return directory
}

func (p *proof) check(trust *identity.Trust, directory *lineage.Directory) (*lineage.Proved, error) {
	cohort, err := directory.Learn(&p.path)
	if err != nil {
		return nil, err
	}
	return cohort, cohort.CheckReceipt(trust, &p.receipt)
}
