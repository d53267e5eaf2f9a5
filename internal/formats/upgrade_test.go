//go:build linux

package formats

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/lab/real/proc"
	"github.com/lanternfield/ringcohort/internal/lab/variant"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

const (
	oldRules, newRules = lineage.Rules, lineage.Rules + 1
	writers            = 4
)

func TestUpgrade(t *testing.T) {
	t.Parallel()
	// The next release also waits less before a handoff, to keep the test short.
	next := variant.Build(t, "../../cmd/ringcohort", "..",
		variant.Edit{File: "lineage/cohort.go", Old: fmt.Sprint("const Rules = ", oldRules), New: fmt.Sprint("const Rules = ", newRules)},
		variant.Edit{File: "placement/damping.go", Old: "15 * time.Second", New: "2 * time.Second"})

	t.Run("one peer at a time", func(t *testing.T) {
		t.Parallel()
		r := startMixed(t, next)
		for _, voter := range r.voters {
			r.awaitRules(voter, oldRules)
			r.upgrade(voter)
		}
		for _, voter := range r.voters {
			r.awaitRules(voter, newRules)
		}
		for _, standby := range r.standbys {
			r.awaitTooOld(standby)
		}
		r.upgrade(r.standbys[0])
		r.awaitRules(r.standbys[0], newRules)

		rolledBack := r.voters[1]
		r.downgrade(rolledBack)
		r.awaitTooOld(rolledBack)
		r.upgrade(rolledBack)
		r.awaitRules(rolledBack, newRules)
	})

	t.Run("old voters hand over to rules that they cannot run", func(t *testing.T) {
		t.Parallel()
		r := startMixed(t, next)
		old, others := r.voters[:2], slices.Concat(r.voters[2:], r.standbys)
		for _, i := range others {
			r.upgrade(i)
		}
		for _, i := range old {
			r.Running[i].Leave()
		}
		for _, i := range others {
			r.awaitRules(i, newRules)
		}
		r.awaitWrites()
	})
}

// mixed is a ring of one arc under load. This release's peers run in the test's process, and the
// next one's in their own.
type mixed struct {
	*peertest.Ring
	t        *testing.T
	next     string
	upgraded map[int]*exec.Cmd
	// voters and standbys are the founding cohort.
	voters, standbys []int
	written          [writers]atomic.Int64
}

func startMixed(t *testing.T, next string) *mixed {
	ring := peertest.Start(t, peertest.Config{Peers: ringPeers, Voters: 4, Standbys: 2, Depth: new(uint8(0))})
	r := &mixed{Ring: ring, t: t, next: next, upgraded: map[int]*exec.Cmd{}}
	for i := range ring.Peers {
		if r.status(i).Arcs[0].Role == node.RoleStandby {
			r.standbys = append(r.standbys, i)
		} else {
			r.voters = append(r.voters, i)
		}
	}
	db, err := ringcohort.Open(ring.AppFile)
	require.NoError(t, err)
	var load sync.WaitGroup
	for i := range writers {
		load.Go(func() { r.count(t.Context(), db, i) })
	}
	t.Cleanup(func() {
		load.Wait()
		assert.NoError(t, db.Close())
		for i := range r.upgraded {
			r.end(i)
		}
	})
	return r
}

// count adds to a counter of its own and reads it back, so a write that is lost or applied twice shows.
func (r *mixed) count(ctx context.Context, db *ringcohort.Client, writer int) {
	key, written := fmt.Sprint("counter", writer), &r.written[writer]
	for ctx.Err() == nil {
		want := written.Load() + 1
		_, err := db.Add(ctx, key, 1, ringcohort.RequestID(fmt.Sprint(key, "/", want)))
		var got ringcohort.Result
		if err == nil {
			got, err = db.Get(ctx, key)
		}
		if errors.Is(err, ringcohort.ErrUnavailable) || errors.Is(err, ringcohort.ErrOutcomeUnknown) {
			continue
		}
		if !assert.NoError(r.t, err) || !assert.Equal(r.t, want, got.Number, key) {
			return
		}
		written.Store(want)
	}
}

func (r *mixed) awaitWrites() {
	for i := range r.written {
		goal := r.written[i].Load() + 5
		require.Eventually(r.t, func() bool { return r.written[i].Load() >= goal }, patience, poll, "the ring no longer answers")
	}
}

func (r *mixed) upgrade(i int) {
	r.Running[i].Resign()
	require.NoError(r.t, r.Stop(i))
	process := exec.Command(r.next, "peer", "--home", r.Peers[i].Home)
	require.NoError(r.t, proc.Tie(process))
	require.NoError(r.t, process.Start())
	r.upgraded[i] = process
	r.await(i, "to hold the arc", func(s *node.Status) bool { return len(s.Arcs) == 1 && s.Arcs[0].Current })
}

func (r *mixed) downgrade(i int) {
	r.end(i)
	require.NoError(r.t, r.Restart(i))
}

func (r *mixed) end(i int) {
	assert.NoError(r.t, r.upgraded[i].Process.Signal(syscall.SIGTERM))
	assert.NoError(r.t, r.upgraded[i].Wait())
	delete(r.upgraded, i)
}

// status is what `ringcohort status` shows, or nothing while the peer is starting.
func (r *mixed) status(i int) *node.Status {
	status, err := peer.Home(r.Peers[i].Home).Status(r.t.Context())
	if err != nil {
		return &node.Status{}
	}
	for _, arc := range status.Arcs {
		assert.True(r.t, r.Running[i] == nil || arc.Rules == oldRules || arc.Role == node.RoleReleasing, "peer %d runs rules that it lacks", i)
	}
	return status
}

// await also requires that the ring goes on serving afterwards.
func (r *mixed) await(i int, what string, done func(*node.Status) bool) {
	r.t.Helper()
	require.EventuallyWithT(r.t, func(c *assert.CollectT) {
		status := r.status(i)
		assert.True(c, done(status), "%+v", status)
	}, patience, poll, "waiting for peer %d %s", i, what)
	r.awaitWrites()
}

func saysTooOld(s *node.Status) bool {
	return slices.ContainsFunc(s.Warnings, func(warning string) bool { return strings.Contains(warning, "too old") })
}

func (r *mixed) awaitRules(i int, rules uint32) {
	r.t.Helper()
	r.await(i, fmt.Sprint("to run rules ", rules), func(s *node.Status) bool {
		return len(s.Arcs) == 1 && s.Arcs[0].Rules == rules && s.Arcs[0].Current && !saysTooOld(s)
	})
}

func (r *mixed) awaitTooOld(i int) {
	r.t.Helper()
	r.await(i, "to say that it is too old", func(s *node.Status) bool {
		return saysTooOld(s) && len(s.Arcs) == 0
	})
}
