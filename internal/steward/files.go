package steward

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/safefile"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Replaceable makes sure, before a command acts, that it can write a T at path and would replace
// nothing but another T. It gives that one, or nil.
func Replaceable[T any](path string) (old *T, err error) {
	return replaceable(path, jsonfile.Read[T])
}

func replaceable[T any](path string, read func(string) (*T, error)) (old *T, err error) {
	if err := safefile.MkdirAll(filepath.Dir(path)); err != nil {
		return nil, err
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() && !info.IsDir() {
		return nil, nil // opening a pipe would end it
	}
	draft, err := safefile.Begin(path, jsonfile.Public)
	if err != nil {
		return nil, err
	}
	draft.Discard()
	if info, err := os.Stat(path); err != nil || info.Size() == 0 {
		return nil, nil
	}
	if old, err = read(path); err != nil {
		return nil, fmt.Errorf("%s is another kind of file, and will not be overwritten: choose another place", path)
	}
	return old, nil
}

// Unfinished is what the draft at path does that the ring has not done yet, and so what would be
// lost if a new draft simply took its place. It refuses a draft that this steward has not signed, and a recovery,
// which no other draft can include, unless the new one recovers its arcs again.
func (s *Steward) Unfinished(path string, recovers ...ring.Arc) (Changes, error) {
	draft, err := replaceable(path, readDraft)
	if draft == nil {
		return Changes{}, err
	}
	earlier, err := identity.NewTrust(identity.Ed25519, draft.Earlier...)
	if err != nil || earlier.Ring != s.trust.Ring {
		return Changes{}, fmt.Errorf("%s is not a draft for this ring, and will not be overwritten: choose another place", path)
	}
	changes := draft.changesTo(earlier)
	now := s.trust.Charter()
	void := func(key wire.Key) bool { return s.trust.Revoked(key) && !hasClause(now, wire.ClauseKeep, key) }
	changes.Revoke = slices.DeleteFunc(changes.Revoke, void)
	changes.End = slices.DeleteFunc(changes.End, s.trust.Revoked)
	changes.Dismiss = slices.DeleteFunc(changes.Dismiss, func(key wire.Key) bool { return void(key) || hasClause(now, wire.ClauseDismiss, key) })
	for kind, amounts := range changes.amounts() {
		set := identity.Amounts(kind, now.Clauses)
		maps.DeleteFunc(*amounts, func(id wire.ID, _ uint64) bool { return set[id].Serial >= draft.Checkpoint.Charter.Serial })
	}
	if identity.Raise(now.Settings, changes.Settings) == now.Settings {
		changes.Settings = wire.Settings{}
	}
	// The council itself may have changed back since. Its list of changes only grows, and a draft with none cannot be placed.
	if len(identity.ChangesOf(&draft.Checkpoint.Charter)) == 0 || !slices.Equal(identity.ChangesOf(earlier.Charter()), identity.ChangesOf(now)) {
		changes.Council = nil
	}
	revivals := slices.DeleteFunc(draft.Revivals(), func(r *Revival) bool {
		return s.trust.AnchorAt(r.Revived.Arc.Start).Generation >= r.Revived.Generation
	})
	changes.Resume = changes.Resume && identity.Resumed(now) < draft.Checkpoint.Charter.Issued
	changes.Reanchor = len(draft.Reanchored) > 0 && now.Serial < draft.Checkpoint.Charter.Serial
	if (changes.Needed() || len(revivals) > 0) && !s.hasSigned(draft) {
		return Changes{}, fmt.Errorf("%s is another steward's unfinished checkpoint: sign it, delete it, or choose another place with --out", path)
	}
	for _, r := range revivals {
		if arc := r.Revived.Arc.Arc; !slices.Contains(recovers, arc) {
			return Changes{}, fmt.Errorf("%s is an unfinished recovery of arc %s: have it signed, or choose another place with --out", path, arc)
		}
	}
	return changes, nil
}

// Needed reports whether anything would be lost with an unfinished draft.
func (c Changes) Needed() bool { return c.Any() || c.Resume || c.Reanchor }

// MayWriteOrder refuses to put an order in the place of another arc's that still lacks signatures.
func (s *Steward) MayWriteOrder(path string, order *Order) error {
	old, err := Replaceable[Order](path)
	if old == nil {
		return err
	}
	for _, signed := range old.Halts() {
		kept := slices.ContainsFunc(order.Halts(), func(h *wire.SignedHalt) bool { return h.Halt.Arc == signed.Halt.Arc })
		if !kept && s.trust.CheckHalt(signed) != nil {
			return fmt.Errorf("%s is an unfinished order for arc %s: delete it, or choose another place with --order", path, signed.Halt.Arc.Arc)
		}
	}
	return err
}

func (s *Steward) hasSigned(draft *Draft) bool {
	digest := identity.CharterDigest(&draft.Checkpoint.Charter)
	return slices.ContainsFunc(draft.Checkpoint.Endorsements, func(e wire.Endorsement) bool {
		return identity.Ed25519.Verify(identity.Claim{Key: s.public.Root, Digest: digest, Signature: e.Signature})
	})
}

// Include adds an unfinished draft's changes.
func (c *Changes) Include(other Changes) {
	c.Clients = appendNew(c.Clients, other.Clients...)
	c.Revoke, c.End, c.Dismiss = append(c.Revoke, other.Revoke...), append(c.End, other.End...), append(c.Dismiss, other.Dismiss...)
	for kind, own := range c.amounts() {
		if both := maps.Clone(*other.amounts()[kind]); both != nil {
			maps.Copy(both, *own)
			*own = both
		}
	}
	c.Settings = identity.Raise(cmp.Or(c.Settings, other.Settings), other.Settings)
	if c.Council == nil {
		c.Council = other.Council
	}
}
