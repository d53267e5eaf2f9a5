package steward

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Where half of the council or less can sign, stewards could put each other out and leave none. So before such a removal
// is published, the ring's first arc commits a notice for each steward that it puts out, provided that it has none for any who stay.
// The notices are keys of the app with no id. Each is signed by a root key, so that a stolen admission key can forge none.

// noticesDepth is the depth of the narrowest first arc that is sure to have the notices.
const noticesDepth = 16

// announcementLife outlasts a census and its publishing, and the difference between stewards' clocks.
const announcementLife = time.Hour

var errFirstArcOut = errors.New("puts a steward out while the ring's first arc does not serve")

// oustsWithoutMajority reports whether a checkpoint revokes a sitting steward, and needs so few signers that others could revoke them.
func oustsWithoutMajority(t *identity.Trust, next *wire.Charter) bool {
	council := t.Council()
	return !isMajority(council) && slices.ContainsFunc(council.Stewards, func(member wire.Steward) bool { return slices.Contains(next.Revoked, member.Root) })
}

// mayBeOustedToo gives notice of such a checkpoint, before it is handed to a ring that still lacks it, or says why not.
func (s *Steward) mayBeOustedToo(ctx context.Context, access Access, inRing *identity.Trust, next *wire.Charter) (why string, err error) {
	if !oustsWithoutMajority(inRing, next) {
		return "", nil
	}
	root, err := s.signer(rootFile)
	if err != nil {
		return "", err
	}
	v, err := s.visitToWrite(inRing, access)
	if err != nil {
		return "puts a steward out, which takes an admission key that is in force", nil
	}
	defer v.loop.Close()
	if err := v.giveNotice(ctx, access.patience(), root, next); err != nil {
		why = err.Error()
	}
	return why, ctx.Err()
}

func (s *Steward) visitToWrite(inRing *identity.Trust, access Access) (*visit, error) {
	issuer, err := s.signer(admissionFile)
	if err != nil || inRing.Revoked(issuer.Key()) {
		return nil, cmp.Or(err, identity.ErrRevoked)
	}
	return s.visitAs(inRing.Fork(), access, issuer, 0)
}

// announce tells the other stewards which keys a checkpoint is about to revoke, and gives those that they have lately announced. So of
// two revocations that could each stop an arc after the other, the second is counted again. No arc that is out may hold up a revocation, so this gives no error.
func (s *Steward) announce(ctx context.Context, access Access, inRing *identity.Trust, next *wire.Charter) (others []wire.Key) {
	if isMajority(inRing.Council()) {
		return nil
	}
	v, err := s.visitToWrite(inRing, access)
	if err != nil {
		return nil
	}
	defer v.loop.Close()
	var body wire.Txn
	group, now := noticesGroup(), wire.TimeOf(time.Now())
	for _, member := range inRing.Council().Stewards {
		op := wire.Op{Kind: wire.OpGet, Name: wire.Name{Group: group, Key: wire.ID(member.Root[len(wire.ID{}):])}}
		if member.Root == s.public.Root {
			op.Kind, op.Value = wire.OpPut, wire.Bytes(&wire.Charter{Issued: now, Revoked: changesTo(inRing, next).Revoke})
		}
		body.Ops = append(body.Ops, op)
	}
	results, _ := v.transact(ctx, access.patience(), body)
	for _, result := range results {
		var theirs wire.Charter
		if wire.Parse(result.Value, &theirs) == nil && theirs.Issued.Add(announcementLife) > now {
			others = append(others, theirs.Revoked...)
		}
	}
	return others
}

func (v *visit) giveNotice(ctx context.Context, patience time.Duration, root identity.Signer, next *wire.Charter) error {
	group, by := noticesGroup(), root.Key()
	nameOf := func(member wire.Steward) wire.Name { return wire.Name{Group: group, Key: wire.ID(member.Root[:])} }
	var read, write wire.Txn
	for _, member := range next.Council.Stewards {
		read.Ops = append(read.Ops, wire.Op{Kind: wire.OpGet, Name: nameOf(member)})
	}
	found, err := v.transact(ctx, patience, read)
	if err != nil {
		return err
	}
	for i, member := range next.Council.Stewards {
		// Her own notice is of a removal that she has since dropped.
		if other, ok := v.noticeBy(member, found[i].Value); ok && other != by {
			return fmt.Errorf("keeps steward %.8s, whom %.8s has put out by a checkpoint that may not have come yet", member.Root, other)
		}
		write.Checks = append(write.Checks, wire.Check{Kind: wire.CheckVersion, Name: nameOf(member), Version: found[i].Version})
	}
	for _, member := range v.trust.Council().Stewards {
		if slices.Contains(next.Revoked, member.Root) {
			signature := root.Sign(v.noticeDigest(member))
			write.Ops = append(write.Ops, wire.Op{Kind: wire.OpPut, Name: nameOf(member), Value: slices.Concat(by[:], signature[:])})
		}
	}
	_, err = v.transact(ctx, patience, write)
	return err
}

func (v *visit) noticeDigest(member wire.Steward) wire.Hash {
	return v.trust.Digest("put out", &wire.Steward{Root: member.Root})
}

// noticeBy gives the steward who signed a notice, if one did.
func (v *visit) noticeBy(member wire.Steward, notice []byte) (by wire.Key, ok bool) {
	for _, signed := range v.trust.Chain() {
		for _, signer := range signed.Charter.Council.Stewards {
			if signature, named := bytes.CutPrefix(notice, signer.Root[:]); named && len(signature) == len(wire.Signature{}) {
				return signer.Root, v.trust.Verify(identity.Claim{Key: signer.Root, Digest: v.noticeDigest(member), Signature: wire.Signature(signature)})
			}
		}
	}
	return by, false
}

// noticesGroup is the same for everyone, and lies at the very start of the ring.
func noticesGroup() (group wire.ID) {
	for n := uint64(0); (wire.Name{Group: group}).Position(wire.ID{})>>(64-noticesDepth) != 0; n++ {
		binary.BigEndian.PutUint64(group[:], n)
	}
	return group
}

// transact gives a result for each op. They must all be in one group.
func (v *visit) transact(ctx context.Context, patience time.Duration, body wire.Txn) (wire.OpResults, error) {
	d, err := v.surveyor(surveyPlan{patience: patience}).patiently(ctx, func(done func(courier.Delivery)) *courier.Errand {
		now := wire.TimeOf(time.Now())
		body.ID, body.Attempt, body.Born, body.Deadline = host.NewID(v.loop), 1, now, now.Add(time.Minute)
		signed := txn.Sign(v.trust, identity.Ed25519.Signer(v.app.Signing), &v.app.Grant, body)
		return v.Submit(body.Ops[0].Name.Position(wire.ID{}), wire.Entry{Step: wire.StepVote, Signed: signed}, done)
	})
	if err != nil || len(d.Receipt.Results) == 0 {
		return nil, errFirstArcOut
	}
	result := &d.Receipt.Results[0].Result
	if result.Verdict != wire.VerdictCommitted && result.Verdict != wire.VerdictRead || len(result.Ops) != len(body.Ops) {
		return nil, fmt.Errorf("puts a steward out, which the ring's first arc would not record (%s)", cmp.Or(result.Detail, "check this machine's clock"))
	}
	return result.Ops, nil
}
