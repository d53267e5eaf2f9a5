package redis

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/lanternfield/ringcohort"
)

// errMustRead says that nothing was changed, and that a draft will find what Redis replies.
var errMustRead = errors.New("the commands must read their keys first")

// runBlind runs writes without reading first, so that a hot key costs no retries.
func (s *session) runBlind(ctx context.Context, calls []call) ([]any, error) {
	var txn ringcohort.Txn
	lasts := make([]int, len(calls))
	for i, c := range calls {
		if c.blind == nil {
			return nil, errMustRead
		}
		ops := c.blind(c.args)
		if ops == nil {
			return nil, errMustRead
		}
		txn.Ops = append(txn.Ops, ops...)
		lasts[i] = len(txn.Ops) - 1
	}
	reply, err := s.client.Do(ctx, txn)
	switch {
	case errors.Is(err, ringcohort.ErrCheckFailed), errors.Is(err, ringcohort.ErrInvalid), // an overflow, or a wrong kind of key
		errors.Is(err, ringcohort.ErrFull) && slices.ContainsFunc(calls, call.overwrites),                   // perhaps no room to remember a wrong kind
		errors.Is(err, ringcohort.ErrTooLarge) && (len(calls) > 1 || len(txn.Ops) > ringcohort.MaxTxnSteps): // a draft merges the writes of each key, and adds no get
		return nil, errMustRead
	case err != nil:
		return nil, err
	}
	replies := make([]any, len(calls))
	for i, last := range lasts {
		if replies[i] = ok; calls[i].counts != nil {
			replies[i] = calls[i].counts(reply.Results[last])
		}
	}
	return replies, nil
}

func numberOf(r ringcohort.Result) int64 { return r.Number }

// countsAsKey is 1 for a key that Redis would have. It has no empty lists.
func countsAsKey(r ringcohort.Result) int64 {
	if !r.Found || r.Kind == ringcohort.KindList && r.Number == 0 {
		return 0
	}
	return 1
}

// thenNumber makes a command's reply the key's balance or length. Holders remember a write's
// results, so it asks for the page after the last item, which is empty.
func thenNumber(ops ...ringcohort.Op) []ringcohort.Op {
	return append(ops, ringcohort.Op{Kind: ringcohort.OpGet, Key: ops[0].Key, Item: math.MaxUint64})
}
