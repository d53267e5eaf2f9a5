package check

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const storyScenario = `{
	"peers": 8, "duration": "200s", "ring": {"voters": 4, "standbys": 0},
	"data": [{"name": "m", "kind": "value"}, {"name": "a", "kind": "counter", "preload": true}, {"name": "l", "kind": "list"}],
	"streams": [{"op": "transfer", "data": "a", "per_peer": 1}]}`

var (
	x, y    = record.Key{N: 0}, record.Key{N: 1}
	ada, bo = record.Key{Data: 1, N: 0}, record.Key{Data: 1, N: 1}
	cy      = record.Key{Data: 1, N: 2}
	list    = record.Key{Data: 2}
)

// story is a record made by hand, with times in seconds. Peer i is the i-th nearest to the centre
// of the one arc.
type story struct {
	*record.Record
	calls []*call
	// positions has those of the keys that do not lie at 0.
	positions map[record.Key]ring.Position
}

func newStory(t testing.TB) *story {
	s, err := scenario.Parse([]byte(storyScenario), scenario.Overrides{Width: scenario.Narrow})
	require.NoError(t, err)
	r := &record.Record{Scenario: s, Runner: "sim", Voters: map[wire.Hash][]wire.Key{}}
	for i := range s.Peers {
		offset := ring.Position(i+1) << 56
		if i%2 == 1 {
			offset = -offset
		}
		r.Peers = append(r.Peers, record.Peer{Index: i, ID: wire.Key{byte(i + 1)}, Position: ring.Arc{}.Centre() + offset})
	}
	return &story{Record: r}
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// action is a step and its result.
type action struct {
	record.Step
	result record.Result
}

func put(key record.Key, token record.Token, version uint64) action {
	return action{record.Step{Kind: "put", Key: key, Value: token}, record.Result{Found: true, Version: version}}
}

func got(key record.Key, token record.Token, version uint64) action {
	return action{record.Step{Kind: "get", Key: key}, record.Result{Found: version != 0, Version: version, Value: token}}
}

func del(key record.Key) action { return action{Step: record.Step{Kind: "delete", Key: key}} }

func add(key record.Key, amount int64) action {
	return action{record.Step{Kind: "add", Key: key, Amount: amount, Floor: amount < 0}, record.Result{Found: true}}
}

func balance(key record.Key, number int64, version uint64) action {
	return action{record.Step{Kind: "get", Key: key}, record.Result{Found: true, Version: version, Number: number}}
}

func appended(token record.Token, id uint64, length int64) action {
	return action{record.Step{Kind: "append", Key: list, Value: token}, record.Result{Found: true, Version: id, Item: id, Number: length}}
}

func edited(kind string, id uint64, token record.Token, version uint64, length int64) action {
	return action{record.Step{Kind: kind, Key: list, Item: id, Value: token}, record.Result{Found: true, Version: version, Number: length}}
}

// items takes ids and tokens in turn.
func items(version uint64, pairs ...uint64) action {
	a := balance(list, int64(len(pairs)/2), version)
	for pair := range slices.Chunk(pairs, 2) {
		a.result.Items = append(a.result.Items, record.Item{ID: pair[0], Value: record.Token(pair[1])})
	}
	return a
}

type call struct{ record.Op }

func (s *story) do(start, end float64, actions ...action) *call {
	c := &call{record.Op{
		Request: uint64(len(s.calls) + 1), Phase: record.Traffic, Class: record.Read, Outcome: record.OK,
		Due: seconds(start), Start: seconds(start), End: seconds(end), Timeout: 5 * time.Second,
	}}
	for _, a := range actions {
		c.Steps, c.Results = append(c.Steps, a.Step), append(c.Results, a.result)
		if a.Kind != "get" {
			c.Class, c.Proof = record.Write, record.ValidReceipt
		}
	}
	s.calls = append(s.calls, c)
	return c
}

func (s *story) transfer(start, end float64, amount int64) *call {
	c := s.do(start, end, add(ada, -amount), add(bo, amount))
	c.Class, c.Checks = record.Transfer, []record.Check{{Key: ada, Exists: true}, {Key: bo, Exists: true}}
	return c
}

// accounts opens both with 10.
func (s *story) accounts() {
	s.do(-2, -1, add(ada, 10))
	s.do(-2, -1, add(bo, 10))
}

func (s *story) final(actions ...action) {
	for _, a := range actions {
		s.do(210, 211, a).Phase = record.Final
	}
}

func (c *call) ends(outcome record.Outcome) *call {
	c.Outcome, c.Results, c.Proof, c.Message = outcome, nil, record.NoReceipt, "why"
	return c
}

func (c *call) ifVersion(key record.Key, version uint64) *call {
	c.Checks = append(c.Checks, record.Check{Key: key, Version: version})
	return c
}

func (c *call) resends(first *call) *call {
	c.Request, c.Resent = first.Request, true
	return c
}

func (s *story) strike(at float64, action plan.Action, peers ...int) {
	for _, peer := range peers {
		s.Events = append(s.Events, plan.Event{At: seconds(at), Action: action, Peer: peer})
	}
}

func (s *story) cut(from, to float64, side, apps []int) {
	number := 1 + len(s.Events)
	s.Events = append(s.Events,
		plan.Event{At: seconds(from), Action: plan.Cut, Cut: number, Side: side, Apps: apps},
		plan.Event{At: seconds(to), Action: plan.Heal, Cut: number})
}

// reign has every peer report each second, and the voters name a cohort that the first coordinates.
func (s *story) reign(from, to int, epoch uint64, voters ...int) {
	id := wire.Hash{byte(epoch), byte(from)}
	for _, voter := range voters {
		s.Voters[id] = append(s.Voters[id], s.Peers[voter].ID)
	}
	for at := from; at < to; at++ {
		for peer := range s.Peers {
			sample := record.Sample{At: seconds(float64(at)), Peer: peer, Run: 1, Reach: 1}
			if slices.Contains(voters, peer) {
				sample.StoredBytes = 1000
				sample.Arcs = []record.Holding{{Cohort: id, Epoch: epoch, Bytes: 1000, Coordinator: s.Peers[voters[0]].ID}}
			}
			s.Samples = append(s.Samples, sample)
		}
	}
}

// amend changes what a peer reported from a time on.
func (s *story) amend(peer int, from float64, change func(*record.Sample)) {
	for i := range s.Samples {
		if sample := &s.Samples[i]; sample.Peer == peer && sample.At >= seconds(from) {
			change(sample)
		}
	}
}

func (s *story) finish() *record.Record {
	seen := map[record.Key]bool{}
	for _, c := range s.calls {
		s.Ops = append(s.Ops, c.Op)
		keys := []record.Key{}
		for _, step := range c.Steps {
			keys = append(keys, step.Key)
		}
		for _, check := range c.Checks {
			keys = append(keys, check.Key)
		}
		for _, key := range keys {
			if data := s.Scenario.Data[key.Data]; !seen[key] {
				seen[key] = true
				s.Keys = append(s.Keys, record.KeyInfo{Key: key, Name: fmt.Sprint(data.Name, key.N), Kind: data.Kind, Position: s.positions[key], Sampled: true})
			}
		}
	}
	slices.SortStableFunc(s.Ops, func(a, b record.Op) int { return cmp.Compare(a.Start, b.Start) })
	slices.SortStableFunc(s.Events, func(a, b plan.Event) int { return cmp.Compare(a.At, b.At) })
	return s.Record
}

func (s *story) verdict(t testing.TB) *Verdict {
	v, err := Run(s.finish())
	require.NoError(t, err)
	return v
}

func (v *Verdict) promise(name string) Promise {
	return v.Promises[slices.IndexFunc(v.Promises, func(p Promise) bool { return p.Name == name })]
}

type tale struct {
	name string
	want Status
	tell func(s *story)
}

func judge(t *testing.T, promise string, tales ...tale) {
	for _, tale := range tales {
		t.Run(tale.name, func(t *testing.T) {
			s := newStory(t)
			tale.tell(s)
			p := s.verdict(t).promise(promise)
			require.Equal(t, tale.want, p.Status, "%q", p.Examples)
		})
	}
}
