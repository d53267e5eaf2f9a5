package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A voter dies as a nearer peer joins, whose copy ends shortly before the voters stop waiting for it.
func TestACopyThatEndsJustInTimeIsNoticed(t *testing.T) {
	for seconds := range uint64(4) {
		r := newRing(t, 1, 24, 0)
		a := r.arcs[0]
		a.bytes = (36 + seconds) * copyRate
		dead := r.voter(a, 5)
		r.kill(dead)
		p, joined := r.start(r.joinNear(a, true)), r.Elapsed()
		require.True(t, r.RunUntil(10*time.Second, func() bool { return len(p.copies) > 0 }))
		whole := p.copies[a.Arc.Arc] - joined
		require.Less(t, whole, 44*time.Second, "set-up: the copy is in time")
		require.True(t, r.RunUntil(time.Minute, func() bool { return r.arcs[0].Seat(dead.ID) < 0 }))
		require.True(t, has(r.arcs[0].Voters, p.ID), "its copy was whole after %v", whole)
	}
}

// A nearer peer has been copying for minutes. One voter retires as another dies, and the copy ends 40 s later.
func TestTheLastChangeWaitsForACopyThatBeganLongAgo(t *testing.T) {
	r := newRing(t, 1, 30, 0)
	a := r.arcs[0]
	a.bytes = 160 * copyRate
	newcomer := r.start(r.joinNear(a, true))
	r.Run(2 * time.Minute)
	newcomer.copies[a.Arc.Arc] = r.Elapsed() + 40*time.Second
	r.kill(r.voter(a, 5))
	r.voter(a, 6).Leave()
	r.requireSettles()
}

// Peers on full links seem to come and go, so voters may date churn later than it was. Here a retirement does that.
func TestNoDeadVoterWaitsPastItsOwnLastCallForSuchACopy(t *testing.T) {
	r := newRing(t, 1, 30, 0)
	a := r.arcs[0]
	a.bytes = 600 * copyRate
	r.start(r.joinNear(a, true))
	r.Run(2 * time.Minute)
	r.kill(r.voter(a, 5))
	r.Run(20 * time.Second)
	r.voter(a, 6).Leave()
	r.Run(35 * time.Second)
	require.False(t, r.votes(r.voter(a, 5)))
}
