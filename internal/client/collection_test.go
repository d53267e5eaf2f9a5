package client_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func (a *audit) page(op client.Op) client.Result {
	op.Kind = client.OpGet
	reply, err := a.reader.Do(op)
	require.NoError(a.t, err)
	return reply.Results[0]
}

// The trimmer is answered and dies, so the collection's arc must find the outcome for itself.
func TestNoPageHasAnEntryThatWasTrimmedBeforeItsReadBegan(t *testing.T) {
	t.Parallel()
	for _, backward := range []bool{false, true} {
		a := newAudit(t)
		a.reader.Timeout = time.Minute
		var entries [2][]client.Item
		var trims []client.Op
		for half, key := range a.keys {
			a.write(slices.Repeat([]client.Op{{Kind: client.OpInsert, Key: key}}, 6)...)
			entries[half] = a.page(client.Op{Key: key}).Items
			trims = append(trims, client.Op{Kind: client.OpTrim, Key: key, Item: entries[half][2].ID})
		}
		a.writer.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
			if submit, ok := m.(*wire.Submit); ok && submit.Entries[0].Step == wire.StepResolve {
				return nil
			}
			return m
		})
		a.write(trims...)
		for half, key := range a.keys {
			middle := client.Op{Key: key, Item: entries[half][0].ID, Limit: 1}
			if backward {
				middle = client.Op{Key: key, Before: entries[half][4].ID, Last: 3}
			}
			require.Equal(t, entries[half][3:4], a.page(middle).Items)
		}
	}
}

func TestACappedListIsReadWholeUnlessItsCapOvertakesTheReader(t *testing.T) {
	t.Parallel()
	const keep, limit = 12, 4
	a, pushed := newAudit(t), 0
	push := func(items int) {
		for range items {
			pushed++
			a.write(client.Op{Kind: client.OpAppend, Key: "chat", Value: fmt.Append(nil, pushed), Keep: keep})
		}
	}
	push(keep)
	for between := range 2 * limit {
		want, got := a.page(client.Op{Key: "chat"}), a.page(client.Op{Key: "chat", Limit: limit})
		steady, err := client.ReadOn(&got, keep, func(after uint64) (client.Result, error) {
			push(between)
			return a.page(client.Op{Key: "chat", Item: after, Limit: limit}), nil
		})
		require.NoError(t, err)
		require.Equal(t, between <= limit, steady, "%d appends between pages", between)
		if steady {
			require.Equal(t, want, got)
		}
	}

	overtaken := a.page(client.Op{Key: "chat", Item: 1})
	remove := func(i int) error {
		_, err := a.writer.Do(client.Op{Kind: client.OpRemove, Key: "chat", Item: overtaken.Items[i].ID, Unedited: overtaken.Mark})
		return err
	}
	push(1)
	require.ErrorContains(t, remove(0), "no such item")
	require.NoError(t, remove(1))
	require.ErrorContains(t, remove(2), "has been edited")
}

// Items of 900 kB make a page of two.
func TestAWatchShowsOnlyStatesThatItsListHadAndKeepsUpWithACap(t *testing.T) {
	t.Parallel()
	a, random := newAudit(t), rand.New(rand.NewPCG(1, 1))
	idsOf := func(list client.Result) (ids []uint64) {
		for _, item := range list.Items {
			ids = append(ids, item.ID)
		}
		return ids
	}
	var ids, versions []uint64
	had, shown := map[uint64][]uint64{}, map[uint64][]uint64{}
	a.reader.Process().After(0, func() {
		var watcher *client.Watcher
		watcher = a.reader.Client.Watch("chat", time.Minute, func(list client.Result, err error) {
			require.NoError(t, err)
			versions, shown[list.Version] = append(versions, list.Version), idsOf(list)
			a.reader.Process().After(0, watcher.Next)
		})
	})
	write := func(ops ...client.Op) {
		reply, err := a.writer.Do(ops...)
		require.NoError(t, err)
		for i, op := range ops {
			if op.Kind == client.OpAppend {
				ids = append(ids[max(len(ids)+1-op.Keep, 0):], reply.Results[i].Item)
			} else {
				ids = slices.DeleteFunc(ids, func(id uint64) bool { return id == op.Item })
			}
		}
		had[reply.Results[len(ops)-1].Version] = slices.Concat(ids)
	}
	push := func(items, bytes, keep int) {
		write(slices.Repeat([]client.Op{{Kind: client.OpAppend, Key: "chat", Value: make([]byte, bytes), Keep: keep}}, items)...)
	}
	for range 60 {
		if random.IntN(6) == 0 && len(ids) > 0 {
			write(client.Op{Kind: client.OpRemove, Key: "chat", Item: ids[random.IntN(len(ids))]})
		} else {
			push(1+random.IntN(4), []int{1, 1, 1, 900_000}[random.IntN(4)], 1+random.IntN(10))
		}
		a.Run(time.Duration(random.IntN(3)) * time.Second)
	}
	for range 12 {
		push(500, 1, 6000)
	}
	a.Run(10 * time.Second)
	before := len(versions)
	for range 20 {
		push(1, 1, 6000)
	}
	require.Greater(t, len(versions)-before, 5, "a state in each second")
	require.IsIncreasing(t, versions)
	for version, ids := range shown {
		require.Equal(t, had[version], ids)
	}
}
