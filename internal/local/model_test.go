package local

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
)

const group = "g"

var (
	testPlace  = client.LocalPlace{Group: group, Name: "copy", Keys: [][]byte{make([]byte, 32)}, Secrets: "first"}
	errOffline = client.Errorf(client.CodeUnavailable, "offline")
	errLost    = client.Errorf(client.CodeOutcomeUnknown, "lost")
)

// modelRing is one group with no request ids, so only the marker keeps a write from applying twice.
type modelRing struct {
	mu sync.Mutex
	// keys keeps a deleted key as one that is not Found, and changed has the stamp of each one's last write.
	keys    map[string]client.Result
	changed map[string]uint64
	stamp   uint64
	// applied counts the ops that have been applied, by their values.
	applied map[string]int
	// replaced has what each value was put over.
	replaced map[string]string
	refusal  error
	pageKeys int
	news     chan struct{}
	writes   int
}

func newModelRing() *modelRing {
	return &modelRing{keys: map[string]client.Result{}, changed: map[string]uint64{}, applied: map[string]int{}, replaced: map[string]string{}, stamp: 1, pageKeys: 1000, news: make(chan struct{})}
}

func (m *modelRing) refuse(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.refusal = err
}

func (m *modelRing) do(_ context.Context, txn client.Txn) (client.Reply, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.refusal != nil {
		return client.Reply{}, m.refusal
	}
	return m.run(txn)
}

func (m *modelRing) run(txn client.Txn) (reply client.Reply, err error) {
	if _, err := client.CheckUnsent(txn); err != nil {
		return reply, err
	}
	if txn.Writes() {
		m.writes++
	}
	for i, check := range txn.Checks {
		if got := m.keys[check.Key]; check.Version != nil && *check.Version != got.Version || check.Exists != nil && *check.Exists != got.Found {
			return reply, client.Errorf(client.CodeCheckFailed, "check %d: it fails", i)
		}
	}
	draft, replaced := map[string]client.Result{}, map[string]string{}
	for i, op := range txn.Ops {
		got, drafted := draft[op.Key]
		if !drafted {
			got = m.keys[op.Key]
		}
		version := m.stamp + uint64(i)
		switch op.Kind {
		case client.OpPut:
			replaced[string(op.Value)] = string(got.Value)
			got = client.Result{Found: true, Kind: client.KindValue, Value: op.Value, Version: version}
		case client.OpDelete:
			got = client.Result{}
		case client.OpAdd:
			if got = (client.Result{Found: true, Kind: client.KindCounter, Number: got.Number + op.Amount, Version: version}); op.Min != nil && got.Number < *op.Min {
				return client.Reply{}, client.Errorf(client.CodeCheckFailed, "op %d: it is below its min", i)
			}
		case client.OpAppend:
			got = client.Result{Found: true, Kind: client.KindList, Number: got.Number + 1, Version: version}
		}
		if reply.Results = append(reply.Results, got); op.Kind != client.OpGet {
			draft[op.Key] = got
		}
	}
	maps.Copy(m.replaced, replaced)
	for i, op := range txn.Ops {
		if op.Kind != client.OpGet {
			m.keys[op.Key], m.changed[op.Key] = draft[op.Key], m.stamp+uint64(i)
			m.applied[string(op.Value)]++
		}
	}
	if m.stamp += uint64(len(txn.Ops)); len(draft) > 0 {
		announce(&m.news)
	}
	return reply, nil
}

// other is a write by someone else, whose line is never cut.
func (m *modelRing) other(t testing.TB, ops ...client.Op) {
	m.mu.Lock()
	defer m.mu.Unlock()
	_, err := m.run(client.Txn{Ops: ops})
	require.NoError(t, err)
}

func (m *modelRing) changes(_ context.Context, cursor string) (page client.Changes, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	since, _ := strconv.ParseUint(cursor, 10, 64)
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(m.changed)), func(key string) bool { return m.changed[key] <= since })
	slices.SortFunc(keys, func(a, b string) int { return int(m.changed[a]) - int(m.changed[b]) })
	for _, key := range keys[:min(len(keys), m.pageKeys)] {
		if since = m.changed[key]; m.keys[key].Found {
			page.Entries = append(page.Entries, client.Entry{Key: key, Result: m.keys[key]})
		} else {
			page.Deleted = append(page.Deleted, key)
		}
	}
	page.Cursor, page.More = strconv.FormatUint(since, 10), len(keys) > m.pageKeys
	return page, m.refusal
}

func (m *modelRing) watch(ctx context.Context, cursor string) iter.Seq2[client.Changes, error] {
	return func(yield func(client.Changes, error) bool) {
		for ctx.Err() == nil {
			m.mu.Lock()
			news := m.news
			m.mu.Unlock()
			page, err := m.changes(ctx, cursor)
			if !yield(page, err) || err != nil {
				return
			}
			if cursor = page.Cursor; !page.More {
				select {
				case <-news:
				case <-ctx.Done():
				}
			}
		}
	}
}

func (m *modelRing) ring() Ring {
	return Ring{Do: m.do, Changes: m.changes, Watch: m.watch, Timeout: 5 * time.Second}
}

// contents has the values and numbers of all but the markers.
func (m *modelRing) contents() map[string]string {
	m.mu.Lock()
	defer m.mu.Unlock()
	all := map[string]string{}
	for key, got := range m.keys {
		if got.Found && !IsMarker(key) {
			all[key] = shown(got)
		}
	}
	return all
}

func shown(r client.Result) string {
	if r.Kind == client.KindValue {
		return string(r.Value)
	}
	return strconv.FormatInt(r.Number, 10)
}

func contentsOf(t testing.TB, c *Copy) map[string]string {
	all := map[string]string{}
	for q := (Query{}); ; {
		found, err := c.Find(q)
		require.NoError(t, err)
		for _, e := range found.Entries {
			all[e.Key] = shown(e.Result)
		}
		if q.After = found.Next; found.Next == "" {
			return all
		}
	}
}

type memoryStore struct {
	mu      sync.Mutex
	records []Record
}

func (s *memoryStore) Read(after uint64) (records []Record, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(s.records), func(r Record) bool { return r.Number <= after }), nil
}

func (s *memoryStore) Append(last uint64, r Record, replaces bool) (bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.records) == 0 && last != 0 || len(s.records) > 0 && s.records[len(s.records)-1].Number != last {
		return false, nil
	}
	if replaces {
		s.records = nil
	}
	s.records = append(s.records, r)
	return true, nil
}

func (*memoryStore) Nudged() <-chan struct{} { return nil }
func (*memoryStore) Close()                  {}

func (s *memoryStore) clone() *memoryStore {
	records, _ := s.Read(0)
	return &memoryStore{records: records}
}

func openOn(t testing.TB, ring Ring, store Store) *Copy {
	c, err := Open(ring, testPlace, store)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func put(key, value string) client.Op {
	return client.Op{Kind: client.OpPut, Key: "{g}" + key, Value: []byte(value)}
}

func queue(t testing.TB, c *Copy, ops ...client.Op) uint64 {
	id, err := c.Queue(client.Txn{Ops: ops})
	require.NoError(t, err)
	return id
}

// synced gives the codes of the clashes, by their ids.
func synced(t testing.TB, c *Copy) map[uint64]client.Code {
	require.NoError(t, c.Sync(t.Context()))
	return clashesOf(t, c)
}

func clashesOf(t testing.TB, c *Copy) map[uint64]client.Code {
	status, err := c.Status()
	require.NoError(t, err)
	require.Zero(t, status.Waiting)
	codes := map[uint64]client.Code{}
	for _, clash := range status.Clashes {
		codes[clash.ID] = clash.Err.Code
	}
	return codes
}

var errKilled = errors.New("killed")
