package redis

import (
	"context"
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

// Someone else writes the key once in each trip to the ring.
func TestAKeyThatOthersKeepWritingCanBeDeleted(t *testing.T) {
	t.Parallel()
	for _, write := range []ringcohort.Op{
		{Kind: ringcohort.OpAdd, Key: "hot", Amount: 1},
		{Kind: ringcohort.OpPut, Key: "hot", Value: []byte("v")},
		{Kind: ringcohort.OpAppend, Key: "hot", Value: []byte("v")},
	} {
		t.Run(string(write.Kind), func(t *testing.T) {
			t.Parallel()
			ring := &rivalled{Client: wholetest.Ring(t)}
			ring.before = func(ringcohort.Txn) []ringcohort.Op { return []ringcohort.Op{write} }
			require.Equal(t, ":1\r\n", login(t, serve(t, ring)).say("DEL hot absent"))
			reply, err := ring.Client.Do(t.Context(), ringcohort.Txn{Ops: []ringcohort.Op{peek("hot")}})
			require.NoError(t, err)
			assert.False(t, reply.Results[0].Found)
		})
	}
}

func TestDeletingABusyKeyDoesNotCountOneThatHasGone(t *testing.T) {
	t.Parallel()
	gone := ringcohort.Op{Kind: ringcohort.OpDelete, Key: "hot"}
	emptied := []ringcohort.Op{gone, {Kind: ringcohort.OpAppend, Key: "hot"}, {Kind: ringcohort.OpTrim, Key: "hot", Item: math.MaxUint64}}
	client := wholetest.Ring(t)
	for _, kind := range []ringcohort.OpKind{ringcohort.OpAdd, ringcohort.OpPut, ringcohort.OpAppend} {
		for _, last := range [][]ringcohort.Op{{gone}, emptied} {
			_, err := client.Do(t.Context(), ringcohort.Txn{Ops: []ringcohort.Op{gone, {Kind: kind, Key: "hot"}}})
			require.NoError(t, err)
			meddling := [][]ringcohort.Op{{{Kind: kind, Key: "hot"}}, last}
			ring := &rivalled{Client: client, before: func(txn ringcohort.Txn) (ops []ringcohort.Op) {
				if txn.Writes() && len(meddling) > 0 {
					ops, meddling = meddling[0], meddling[1:]
				}
				return ops
			}}
			assert.Equal(t, ":0\r\n", login(t, serve(t, ring)).say("DEL hot"), "%s, %v", kind, last)
		}
	}
}

func TestAKeyThatOthersKeepWritingCanBeSet(t *testing.T) {
	t.Parallel()
	client := wholetest.Ring(t)
	for _, kind := range []ringcohort.OpKind{ringcohort.OpAdd, ringcohort.OpAppend} {
		ring := &rivalled{Client: client, before: func(ringcohort.Txn) []ringcohort.Op { return []ringcohort.Op{{Kind: kind, Key: string(kind)}} }}
		require.Equal(t, "+OK\r\n", login(t, serve(t, ring)).send("SET", string(kind), "v"))
		stored, err := client.Get(t.Context(), string(kind))
		require.NoError(t, err)
		require.Equal(t, "v", string(stored.Value))
	}
}

// rivalled is a ring on which another client runs some ops before each transaction.
type rivalled struct {
	Client
	before func(ringcohort.Txn) []ringcohort.Op
}

func (r *rivalled) Do(ctx context.Context, txn ringcohort.Txn) (ringcohort.Reply, error) {
	if ops := r.before(txn); ops != nil {
		if _, err := r.Client.Do(ctx, ringcohort.Txn{Ops: ops}); err != nil {
			return ringcohort.Reply{}, err
		}
	}
	return r.Client.Do(ctx, txn)
}
