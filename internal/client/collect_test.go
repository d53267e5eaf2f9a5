package client_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// audit has a key in each of two arcs, a writer, and a read-only device that knows both arcs.
type audit struct {
	*simring.Ring
	t              *testing.T
	writer, reader *simring.App
	keys           [2]string
	// looks has the queries that the reader has made of each arc. Only the first allowed of them get through.
	looks   [2]map[wire.ID]int
	allowed [2]int
	// votes counts the messages with which it has asked for a lock.
	votes int
}

func newAudit(t *testing.T) *audit {
	a := &audit{Ring: settledRing(t, sim.Config{Seed: 1}, simring.Servers(4), 2), t: t, allowed: [2]int{1000, 1000}}
	a.writer = a.NewApp("shop")
	file, err := a.writer.File.Device(sim.Scheme, nil, true, time.Time{})
	require.NoError(t, err)
	a.reader = a.Connect(&file, sim.HostConfig{})
	for half := range a.keys {
		a.keys[half], a.looks[half] = keyInHalf(a.writer, half, "account"), map[wire.ID]int{}
		_, err := a.reader.Get(a.keys[half])
		require.NoError(t, err)
	}
	a.reader.Intercept(a.pass)
	return a
}

func (a *audit) pass(_ host.Addr, m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Read:
		half, nonce := m.Position>>63, m.Queries[0].Nonce
		if a.looks[half][nonce] == 0 {
			a.looks[half][nonce] = len(a.looks[half]) + 1
		}
		if a.looks[half][nonce] > a.allowed[half] {
			return nil
		}
	case *wire.Submit:
		if half := m.Position >> 63; len(a.looks[half]) > a.allowed[half] || a.allowed[half] == 0 {
			return nil
		}
		if m.Entries[0].Step == wire.StepVote {
			a.votes++
		}
	}
	return m
}

func (a *audit) write(ops ...client.Op) {
	_, err := a.writer.Do(ops...)
	require.NoError(a.t, err)
}

func (a *audit) begin() *simring.Call {
	return a.reader.Go(client.Txn{Ops: []client.Op{getOp(a.keys[0]), getOp(a.keys[1])}})
}

// allowLook lets the reader have one more answer from an arc.
func (a *audit) allowLook(half int) {
	a.allowed[half]++
	a.Run(5 * time.Second)
}

// keepPaying moves money between the two keys many times in each round trip.
func (a *audit) keepPaying(span time.Duration) {
	for at := time.Duration(0); at < span; at += 10 * time.Millisecond {
		a.After(at, func() { a.writer.Go(client.Txn{Ops: []client.Op{addOp(a.keys[0], -1), addOp(a.keys[1], 1)}}) })
	}
	a.Run(time.Second)
}

func TestAReadOfQuietKeysInTwoArcsTakesNoLock(t *testing.T) {
	t.Parallel()
	a := newAudit(t)
	for present := range 3 {
		if present > 0 {
			a.write(addOp(a.keys[present-1], 1))
		}
		reply, err := a.begin().Wait()
		require.NoError(t, err)
		require.EqualValues(t, present, reply.Results[0].Number+reply.Results[1].Number)
		require.Zero(t, a.votes)
	}
}

func TestAReadLocksNothingWhileOneOfItsArcsIsSilent(t *testing.T) {
	t.Parallel()
	for name, answers := range map[string]int{"from the start": 0, "after one look": 1, "with a check": 0} {
		a := newAudit(t)
		a.write(addOp(a.keys[0], 1), addOp(a.keys[1], 1))
		a.Run(time.Second)
		a.Filter(func(_, _ *sim.Host, m wire.Message) bool {
			submit, ok := m.(*wire.Submit)
			return !ok || submit.Position>>63 == 0
		})
		a.allowed[1] = answers
		read := client.Txn{Ops: []client.Op{getOp(a.keys[0]), getOp(a.keys[1])}}
		if name == "with a check" {
			read.Checks = []client.Check{{Key: a.keys[0], Exists: new(true)}}
		}
		_, err := a.reader.Go(read).Wait()
		require.ErrorIs(t, err, &client.Error{Code: client.CodeUnavailable}, name)
		require.ErrorContains(t, err, "arc 1", name)
		a.write(addOp(a.keys[0], 1))
		require.Zero(t, a.votes, name)
	}
}

// A token moves between the keys, and is always in the one that is not being looked at.
func TestAReadIsNotFooledByKeysThatComeAndGoBetweenItsLooks(t *testing.T) {
	t.Parallel()
	a := newAudit(t)
	a.write(addOp(a.keys[1], 1))
	a.allowed, a.reader.Timeout = [2]int{}, 10*time.Minute
	call := a.begin()
	for look := range 8 {
		half := look % 2
		a.allowLook(half)
		a.write(addOp(a.keys[half], 1), client.Op{Kind: client.OpDelete, Key: a.keys[1-half]})
	}
	require.Len(t, a.looks[0], 5)
	a.allowed = [2]int{1000, 1000}
	reply, err := call.Wait()
	require.NoError(t, err)
	require.EqualValues(t, 1, reply.Results[0].Number+reply.Results[1].Number)
}

func TestOneKeyThatAlwaysChangesNeedsNoLock(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 10_000} {
		a := newAudit(t)
		put := func(half int, letter rune) {
			require.NoError(t, a.writer.Put(a.keys[half], strings.Repeat(string(letter), size)))
		}
		put(1, 'z')
		a.allowed[0], a.reader.Timeout = 0, 10*time.Minute
		call := a.begin()
		letter := 'a' - 1
		for !call.Done {
			letter++
			put(0, letter)
			a.allowLook(0)
		}
		require.NoError(t, call.Err)
		require.LessOrEqual(t, letter, 'c')
		require.Equal(t, strings.Repeat(string(letter), size), string(call.Reply.Results[0].Value))
		require.Equal(t, strings.Repeat("z", size), string(call.Reply.Results[1].Value))
		require.Nil(t, call.Reply.Receipt)
	}
}

func TestLargeValuesOfTwoArcsAreFetchedOnce(t *testing.T) {
	t.Parallel()
	a, value := newAudit(t), strings.Repeat("v", 50_000)
	require.NoError(t, a.writer.Put(a.keys[0], value))
	a.write(client.Op{Kind: client.OpAppend, Key: a.keys[1], Value: []byte(value)})
	var bytes atomic.Int64
	a.Filter(func(_, to *sim.Host, m wire.Message) bool {
		if to == a.reader.Host {
			bytes.Add(int64(m.Msgsize()))
		}
		return true
	})
	reply, err := a.begin().Wait()
	require.NoError(t, err)
	require.Equal(t, value+value, string(reply.Results[0].Value)+string(reply.Results[1].Items[0].Value))
	require.NotZero(t, reply.Results[1].Mark)
	require.Less(t, bytes.Load(), int64(3*len(value)))
}

func TestAuditsOfTwoHotKeysFinishAndBalance(t *testing.T) {
	t.Parallel()
	a := newAudit(t)
	a.reader = a.Connect(a.reader.File, sim.HostConfig{Link: sim.Link{RTT: 80 * time.Millisecond}})
	a.keepPaying(6 * time.Second)
	locked := 0
	for end := a.Elapsed() + 3*time.Second; a.Elapsed() < end; {
		reply, err := a.begin().Wait()
		require.NoError(t, err)
		require.Zero(t, reply.Results[0].Number+reply.Results[1].Number)
		if reply.Receipt != nil {
			locked++
		}
	}
	require.NotZero(t, locked)
}

func TestAnArcThatAnswersOnlyReadsStaysTroubled(t *testing.T) {
	t.Parallel()
	for _, readsBetween := range []bool{false, true} {
		a := newAudit(t)
		pay := func(name string) error {
			_, err := a.writer.Do(addOp(keyInHalf(a.writer, 0, name), 1), addOp(keyInHalf(a.writer, 1, name), -1))
			return err
		}
		require.NoError(t, pay("account"))
		a.Run(time.Second)
		a.Filter(func(_, _ *sim.Host, m wire.Message) bool {
			submit, ok := m.(*wire.Submit)
			return !ok || submit.Position>>63 == 0
		})
		require.Error(t, pay("first"))
		if readsBetween {
			a.write(getOp(a.keys[0]), getOp(a.keys[1]))
		}
		require.Error(t, pay("second"))
		_, err := a.reader.Get(keyInHalf(a.writer, 0, "second"))
		require.NoError(t, err, "reads between: %v", readsBetween)
	}
}

func TestASlowReadOfAbsentKeysTakesNoLock(t *testing.T) {
	t.Parallel()
	a := newAudit(t)
	a.reader = a.Connect(a.reader.File, sim.HostConfig{Link: sim.Link{RTT: 600 * time.Millisecond}})
	reply, err := a.begin().Wait()
	require.NoError(t, err)
	require.True(t, reply.Receipt == nil, "it locked")
}

// hotAccounts has 10 transfers a second among 8 accounts in 4 arcs.
func hotAccounts(t *testing.T, seed uint64) (*simring.Ring, *simring.App, []client.Op) {
	r := settledRing(t, sim.Config{Seed: seed, Link: sim.Link{RTT: 80 * time.Millisecond, Jitter: 10 * time.Millisecond, Loss: 0.01}}, simring.Servers(4), 4)
	writer, reader := r.NewApp("shop"), r.NewApp("shop")
	var gets []client.Op
	for i := range 8 {
		gets = append(gets, getOp(fmt.Sprint("{a", i, "}")))
	}
	var pay func()
	pay = func() {
		order := r.Rand().Perm(len(gets))
		writer.Go(client.Txn{Ops: []client.Op{addOp(gets[order[0]].Key, 1), addOp(gets[order[1]].Key, -1)}})
		r.After(100*time.Millisecond, pay)
	}
	pay()
	return r, reader, gets
}

func TestAuditsOfManyHotKeysLeaveTimeForLocks(t *testing.T) {
	t.Parallel()
	r, reader, gets := hotAccounts(t, 3)
	const audits = 40
	var began, inRounds time.Duration
	reader.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		if submit, ok := m.(*wire.Submit); ok && submit.Entries[0].Step == wire.StepProbe && began > 0 {
			inRounds, began = inRounds+reader.Elapsed()-began, 0
		}
		return m
	})
	for range audits {
		began = r.Elapsed()
		reply, _ := reader.Do(gets...) // the next test is about those that fail
		var sum int64
		for _, result := range reply.Results {
			sum += result.Number
		}
		require.Zero(t, sum)
	}
	require.Positive(t, inRounds)
	require.Less(t, inRounds/audits, reader.Timeout/4, "in simulated time")
}

func TestEveryAuditOfManyHotKeysFinishes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		_, reader, gets := hotAccounts(t, 1+seed)
		for range 40 {
			_, err := reader.Do(gets...)
			require.NoError(t, err)
		}
	}
}
