// Package steward is the stewards' side of a ring: their keys, the cards that they sign, and the
// charter and checkpoints that m of them sign together.
//
// The ring's id is the hash of its first council, and every signature covers that id. So the
// order is fixed: council, cards, charter. Nothing that stewards and owners pass round is secret.
package steward

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The files of a steward's directory. The root key has its own, so that it can be kept elsewhere.
const (
	rootFile      = "root.json"
	admissionFile = "admission.json"
	councilFile   = "council.json"
	// CharterFile is the wire.Founding that founders need.
	CharterFile    = "charter.json"
	knownFile      = "known.json"
	signedFile     = "signed.json"
	followsFile    = "follows.json"
	registerFile   = "register.json"
	supersededFile = "superseded.json"
	surveyDir      = "unfinished-survey"
)

// Steward is one steward's directory.
type Steward struct {
	// Warn, if set, is told what the steward should know though her command goes on.
	Warn   func(warning string)
	warned []string
	// Progress, if set, is told of each step of a job that may be long, one at a time.
	Progress func(line string)

	dir    string
	public wire.Steward
	known  known
	// trust is nil until the ring has a charter.
	trust *identity.Trust
	// heardRing is set once this command has swapped checkpoints with the ring.
	heardRing bool
	// drawn are peers from all over the ring, for new cards.
	drawn []wire.Hint
	// entries are the same peers, if the ring is large.
	entries courier.Entries
	// unseated are the holders that the checkpoint in hand revokes.
	unseated []wire.Hint
	// surveyed are some cohorts that this command has proved, and voters is where their voters listen.
	surveyed []*lineage.Cohort
	voters   []wire.Hint
}

// known is the newest that a steward has seen of its ring.
type known struct {
	Charters []wire.SignedCharter `json:"charters"`
	Peers    []wire.Hint          `json:"peers"`
	// Revived are the cohorts of the recoveries that it has signed, since an anchor is only a hash.
	Revived []revived `json:"revived,omitempty"`
	// Unpublished is set while the ring may lack a checkpoint that was completed here.
	Unpublished *unpublished `json:"unpublished,omitempty"`
}

// Create makes a steward's keys in dir, with a request for the other stewards beside them. The
// request comes last, so a directory that has one is whole.
func Create(dir string, root, admission identity.Seed) (*Steward, error) {
	public := publicOf(root, admission)
	s := &Steward{dir: dir, public: public}
	if err := checkNoKeys(dir); err != nil {
		return nil, err
	}
	if err := jsonfile.Create(s.path(rootFile), peer.KeyFile{Seed: root}, jsonfile.Secret); err != nil {
		return nil, err
	}
	if err := jsonfile.Create(s.path(admissionFile), peer.KeyFile{Seed: admission}, jsonfile.Secret); err != nil {
		return nil, err
	}
	return s, jsonfile.Create(s.path(RequestFile), Request{Steward: &public}, jsonfile.Public)
}

// checkNoKeys keeps a home and a steward out of each other's directories, where names would clash.
func checkNoKeys(dir string) error {
	for _, name := range []string{RequestFile, admissionFile, CardFile} {
		if path := filepath.Join(dir, name); jsonfile.Exists(path) {
			return fmt.Errorf("%s is already there, and will not be overwritten: choose another place", path)
		}
	}
	return nil
}

// Open reads a steward's directory. A caller that may change it must hold its lock.
func Open(dir string) (*Steward, error) {
	s := &Steward{dir: dir}
	public, err := s.publicKeys()
	if err != nil {
		return nil, err
	}
	saved, err := jsonfile.ReadOptional[known](s.path(knownFile))
	if err != nil {
		return nil, err
	}
	s.public, s.known = *public, *saved
	if len(saved.Charters) > 0 {
		s.trust, err = identity.NewTrust(identity.Ed25519, saved.Charters...)
	}
	return s, err
}

// publicKeys works them out again if the request has been sent away, or damaged.
func (s *Steward) publicKeys() (*wire.Steward, error) {
	request, err := jsonfile.Read[Request](s.path(RequestFile))
	switch {
	case err == nil && request.Steward != nil:
		return request.Steward, nil
	case errors.Is(err, fs.ErrPermission):
		return nil, err
	case !jsonfile.Exists(s.path(admissionFile)) && !jsonfile.Exists(s.path(rootFile)):
		return nil, fmt.Errorf("%s is not a steward's directory: make one with `ringcohort keygen steward --out DIR`", s.dir)
	}
	root, rootErr := jsonfile.Read[peer.KeyFile](s.path(rootFile))
	admission, err := jsonfile.Read[peer.KeyFile](s.path(admissionFile))
	if err := errors.Join(rootErr, err); err != nil {
		return nil, fmt.Errorf("without a sound %s, this needs both of the steward's keys: %w", s.path(RequestFile), err)
	}
	return new(publicOf(root.Seed, admission.Seed)), nil
}

func publicOf(root, admission identity.Seed) wire.Steward {
	return wire.Steward{Root: identity.Ed25519.Signer(root).Key(), Admission: identity.Ed25519.Signer(admission).Key()}
}

func (s *Steward) path(name string) string { return filepath.Join(s.dir, name) }

func (s *Steward) signer(file string) (identity.Signer, error) {
	key, err := jsonfile.Read[peer.KeyFile](s.path(file))
	if err != nil {
		return nil, fmt.Errorf("this needs the steward's key: %w", err)
	}
	signer := identity.Ed25519.Signer(key.Seed)
	if signer.Key() != s.public.Root && signer.Key() != s.public.Admission {
		return nil, fmt.Errorf("%s is not the key of the steward in %s", s.path(file), s.path(RequestFile))
	}
	return signer, nil
}

// Trust is the newest charter or checkpoint that the steward has seen.
func (s *Steward) Trust() (*identity.Trust, error) {
	if s.trust == nil {
		return nil, fmt.Errorf("%s has no charter yet: make one with `ringcohort init`, or give the finished one to `ringcohort sign`", s.dir)
	}
	return s.trust, nil
}

// save remembers the newest checkpoint, and the peers to ask first next time.
func (s *Steward) save(peers []wire.Hint) error {
	if err := s.keepSuperseded(); err != nil {
		return err
	}
	s.warnOfCouncil()
	s.known.Charters = s.trust.Chain()
	if len(peers) > 0 {
		if err := s.replacePeers(peers); err != nil {
			return err
		}
	}
	return jsonfile.Write(s.path(knownFile), s.known, jsonfile.Public)
}

// NewCouncil depends only on its arguments, in any order, so each steward can make it alone and
// compare ids. The name tells apart two rings with the same stewards.
func NewCouncil(name string, threshold int, stewards []wire.Steward) (*wire.Council, error) {
	stewards = slices.SortedFunc(slices.Values(stewards), func(a, b wire.Steward) int { return bytes.Compare(a.Root[:], b.Root[:]) })
	switch {
	case len(slices.CompactFunc(slices.Clone(stewards), func(a, b wire.Steward) bool { return a.Root == b.Root })) < len(stewards):
		return nil, errors.New("a steward is listed twice")
	case threshold < 1 || threshold > min(len(stewards), math.MaxUint8):
		return nil, fmt.Errorf("the threshold must be from 1 to the number of stewards, %d", len(stewards))
	}
	nonce := sha256.Sum256([]byte(name))
	return &wire.Council{Nonce: wire.ID(nonce[:]), Threshold: uint8(threshold), Stewards: stewards}, nil
}

// JoinCouncil fixes the first council of the ring that this steward will sign cards for.
func (s *Steward) JoinCouncil(council *wire.Council) error {
	switch {
	case s.trust != nil:
		return errors.New("the ring already has a charter: change its stewards with `ringcohort checkpoint --council`")
	case !slices.Contains(council.Stewards, s.public):
		return fmt.Errorf("the council must include this steward: add %s", s.path(RequestFile))
	}
	return jsonfile.Write(s.path(councilFile), council, jsonfile.Public)
}

// firstCouncil is this steward alone, unless it has joined a council.
func (s *Steward) firstCouncil() (*wire.Council, error) {
	council, err := jsonfile.Read[wire.Council](s.path(councilFile))
	if errors.Is(err, fs.ErrNotExist) {
		return NewCouncil("", 1, []wire.Steward{s.public})
	}
	return council, err
}

// RingID is the ring that the steward's signatures are for.
func (s *Steward) RingID() (wire.Hash, error) {
	if s.trust != nil {
		return s.trust.Ring, nil
	}
	council, err := s.firstCouncil()
	if err != nil {
		return wire.Hash{}, err
	}
	return identity.RingID(council), nil
}
