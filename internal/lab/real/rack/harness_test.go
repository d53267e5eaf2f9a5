//go:build linux

package rack_test

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/lab/check"
	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/real/rack"
	"github.com/lanternfield/ringcohort/internal/lab/real/subject"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

const (
	// patience is for things that take a second or two on an idle machine.
	patience = 40 * time.Second
	poll     = 50 * time.Millisecond
)

// TestMain lets the test binary be a peer too.
func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == "peer" {
		if err := subject.Main(os.Stdin, os.Stdout); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	os.Exit(m.Run())
}

// bank is the part of a scenario that most tests share.
const bank = `"warmup": "3s", "drain": "1s", "apps": {"min": 2},
	"data": [
		{"name": "member", "kind": "value", "min_keys": 4, "preload": true},
		{"name": "account", "kind": "counter", "min_keys": 4, "preload": true, "balance": 1000},
		{"name": "list", "kind": "list", "min_keys": 2}],
	"streams": [
		{"op": "get", "data": "member", "per_peer": 0.2, "cold": 0.1},
		{"op": "cas", "data": "member", "per_peer": 0.1, "resend": 0.2},
		{"op": "transfer", "data": "account", "per_peer": 0.3},
		{"op": "append", "data": "list", "per_peer": 0.1}]`

func configOf(t testing.TB, text string) rack.Config {
	s, err := scenario.Parse([]byte(text), scenario.Overrides{Width: scenario.Narrow})
	require.NoError(t, err)
	p, err := plan.New(s)
	require.NoError(t, err)
	self, err := os.Executable()
	require.NoError(t, err)
	return rack.Config{Plan: p, Program: []string{self, "peer"}, Data: t.TempDir()}
}

// ring is a run that a test can meddle with.
type ring struct {
	*rack.Rack
	t        testing.TB
	finished bool
}

func start(t testing.TB, config rack.Config) *ring {
	ctx, cancel := context.WithCancel(context.Background())
	run, err := rack.Start(ctx, config)
	require.NoError(t, err)
	r := &ring{Rack: run, t: t}
	t.Cleanup(func() {
		if cancel(); !r.finished {
			r.finished = true
			_, err := r.Finish()
			require.ErrorIs(t, err, context.Canceled)
		}
	})
	return r
}

func (r *ring) finish() *record.Record {
	r.finished = true
	result, err := r.Finish()
	require.NoError(r.t, err)
	return result
}

// judge requires that no promise was broken, and that the named ones were put to the test.
func judge(t testing.TB, result *record.Record, tested ...string) {
	verdict, err := check.Run(result)
	require.NoError(t, err)
	statuses := map[string]check.Status{}
	for _, promise := range verdict.Promises {
		statuses[promise.Name] = promise.Status
		require.Contains(t, []check.Status{check.Held, check.Unchecked}, promise.Status, "%s: %q", promise.Name, promise.Examples)
	}
	for _, name := range tested {
		require.Equal(t, check.Held, statuses[name], name)
	}
}

func (r *ring) connect(options ...ringcohort.Option) *ringcohort.Client {
	c, err := r.Connect("test", options...)
	require.NoError(r.t, err)
	r.t.Cleanup(func() { c.Close() })
	return c
}

// put tries until the write is saved.
func (r *ring) put(c *ringcohort.Client, key, value string) {
	var err error
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(poll) {
		if _, err = c.Do(context.Background(), ringcohort.Txn{RequestID: key + value, Ops: []ringcohort.Op{{Kind: "put", Key: key, Value: []byte(value)}}}); err == nil {
			return
		}
	}
	require.NoError(r.t, err)
}

func get(c *ringcohort.Client, key string) (string, error) {
	reply, err := c.Do(context.Background(), ringcohort.Txn{Ops: []ringcohort.Op{{Kind: "get", Key: key}}})
	if err != nil {
		return "", err
	}
	return string(reply.Results[0].Value), nil
}

func (r *ring) mustRead(c *ringcohort.Client, key, want string) {
	got, err := get(c, key)
	for end := time.Now().Add(patience); err != nil && time.Now().Before(end); time.Sleep(poll) {
		got, err = get(c, key)
	}
	require.NoError(r.t, err)
	require.Equal(r.t, want, got)
}

// mustRefuse requires a retryable error for a read and for a write.
func (r *ring) mustRefuse(c *ringcohort.Client, key string) {
	_, err := get(c, key)
	require.ErrorIs(r.t, err, ringcohort.ErrUnavailable)
	_, err = c.Do(context.Background(), ringcohort.Txn{Ops: []ringcohort.Op{{Kind: "add", Key: "{" + key + "}refused", Amount: 1}}})
	var refusal *ringcohort.Error
	require.ErrorAs(r.t, err, &refusal)
	require.Contains(r.t, []string{"unavailable", "outcome_unknown"}, string(refusal.Code))
}

// cohort gives a key's coordinator, and its other voters.
func (r *ring) cohort(c *ringcohort.Client, key string) (coordinator int, others []int) {
	place, err := c.Locate(context.Background(), key)
	require.NoError(r.t, err)
	index := map[string]int{}
	for _, peer := range r.Peers {
		index[peer.ID.String()] = peer.Index
	}
	for _, voter := range place.Cohort {
		if voter != place.Coordinator {
			others = append(others, index[voter])
		}
	}
	return index[place.Coordinator], others
}
