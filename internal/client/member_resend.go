package client

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"strconv"
	"time"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A member's rights may have changed since a write was applied, so its client's own refusal says nothing of a resend. It asks
// the arcs by an inquiry: the same request, with blanks under a generation that no group has. That can be recognised, and never applied.

const (
	useTag                         = useFingerprint + 1
	noGeneration    txn.Generation = 1
	payersEntryStep                = 2
)

// inquire gives a request id's outcome, or else the refusal.
func (c *Client) inquire(t Txn, id RequestID, refusal error, timeout time.Duration, done func(Reply, error)) (cancel func()) {
	t.inquires = true
	return c.send(t, id, false, timeout, func(reply Reply, err error) {
		if errors.Is(err, &Error{Code: CodeDenied}) && !errors.Is(err, ErrCardEnded) {
			err = refusal
		}
		done(reply, err)
	})
}

func errUnrecognised() *Error {
	return Errorf(CodeOutcomeUnknown, "the request id has been used, perhaps for this request, and the member no longer has the rights to tell")
}

// tag names a member's request by all that its shape covers, with no secret of a group.
func (r *request) tag(plain *Txn) txn.Note {
	k, text := r.client.keys, []byte(strconv.Quote(r.id.name))
	for i, check := range r.checks {
		check.Name.Key = k.blind(useKey, plain.Checks[i].Key+plain.Checks[i].blinded)
		text = wire.Append(text, &check)
	}
	for i, op := range r.ops {
		op.Name.Key, op.Label, op.Value = k.blind(useKey, plain.Ops[i].Key+plain.Ops[i].Blinded), nil, nil
		text = wire.Append(text, &op)
	}
	sum := k.sum(k.markers[k.sealing], useTag, string(text))
	return txn.SecretNote(int64(binary.BigEndian.Uint64(sum[:])))
}

// markAsMembers gives a member's write its tag, and an inquiry its blanks.
func (r *request) markAsMembers(plain *Txn) {
	k, tag := r.client.keys, r.tag(plain)
	if i := txn.FirstLabelled(r.ops); i >= 0 && !r.inquires {
		op := &r.ops[i]
		op.Label = k.sealInGroup(txn.BylineOf(op.Label), tag, r.client.host.Rand(), useLabel, op.Name, []byte(plain.Ops[i].Key))
	}
	for i := 0; r.inquires && i < len(r.ops); i++ {
		op := &r.ops[i]
		if entry := txn.ParsePayment(op.Value); plain.Ops[i].paying && entry.Amount != 0 {
			entry.Generation, entry.Note = noGeneration, nil
			op.Value = entry.Encode()
		} else {
			op.Label, op.Value = k.blank(op.Label, tag), k.blank(op.Value, k.markers[k.sealing].note)
		}
	}
}

func (k *keyring) blank(sealed wire.Blob, note txn.Note) wire.Blob {
	if len(sealed) == 0 {
		return nil
	}
	by := txn.Byline{Generation: noGeneration, Author: k.members.self.Member}
	blank := append(by.Append(nil), make([]byte, sealOverhead)...)
	note.Put(blank)
	return blank
}

// checkNotes refuses a success that is another payment's. Arcs under rules 6 give no entry to compare.
func (e *expansion) checkNotes(reply Reply) error {
	for _, j := range e.firsts {
		if !e.Ops[j].paying {
			continue
		}
		var sent, stored PaymentRecord
		switch j += payersEntryStep; {
		case json.Unmarshal(reply.Results[j].Value, &stored) != nil:
		case json.Unmarshal(e.Ops[j].Value, &sent) != nil || stored.Unreadable || !bytes.Equal(sent.Note, stored.Note):
			return Errorf(CodeInvalid, "the request id was used for a payment with another note: give this one a new id")
		}
	}
	return nil
}
