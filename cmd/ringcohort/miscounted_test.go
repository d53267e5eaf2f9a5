package main

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/revival"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// draftRevocation asks the ring whether it can do without one of its peers.
func (t governed) draftRevocation(i int) error {
	keys, err := readKeys([]string{t.Peers[i].Home})
	require.NoError(t, err)
	_, _, err = t.Steward.DraftCheckpoint(t.Context(), steward.Access{Patience: 3 * time.Second}, steward.Changes{Revoke: keys, KeepAnchors: true})
	return err
}

// The three that would be left need all three to sign, and one of them can sync nothing.
func TestRevokeDoesNotCountOnAVoterWhoseDiskHangs(test *testing.T) {
	test.Parallel()
	var hanging atomic.Bool
	released := make(chan struct{})
	ring := peertest.Start(test, peertest.Config{Depth: new(uint8(0)), Tune: func(i int, options *peer.Options) {
		options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if i == 3 && hanging.Load() && op.Kind == errorfs.OpFileSyncData {
				<-released
			}
			return nil
		}))
	}})
	defer close(released)
	t := governed{terminal{test, ring.Dir}, ring}
	t.writes("app.json")
	require.NoError(t, t.draftRevocation(0), "set-up: a sound voter counts")
	hanging.Store(true)
	require.ErrorContains(t, t.draftRevocation(0), "would stop arc *")
}

// disowningHost makes a voter say in its last statement, and only there, that it has lost its disk.
type disowningHost struct {
	host.Host
	config *node.Config
}

func (h disowningHost) Send(to host.Addr, m wire.Message) {
	if finals, ok := m.(*wire.Finals); ok {
		own := finals.Statements[0]
		own.Blank = true
		revival.Sign(h.config.Trust, h.config.Signer, &own)
		m = &wire.Finals{Cohort: finals.Cohort, Statements: []wire.Final{own}}
	}
	h.Host.Send(to, m)
}

// failByALie leaves two voters of four, which is just enough. One of them lies, so their recovery is refused.
func failByALie(test *testing.T) governed {
	ring := peertest.Start(test, peertest.Config{LastSeatFirst: true, Depth: new(uint8(0)), Tune: func(i int, options *peer.Options) {
		if i == 1 {
			config := new(node.Config)
			options.Configure = func(c *node.Config) { *config = *c }
			options.Wrap = func(h host.Host, build func(host.Host) host.Machine) host.Machine {
				return build(disowningHost{h, config})
			}
		}
	}})
	t := governed{terminal{test, ring.Dir}, ring}
	t.writes("app.json")
	require.NoError(t, errors.Join(t.Stop(2), t.Stop(3)))
	t.refused("recover * --steward steward --timeout 2s", "more surviving voters")
	return t
}

func TestARecoveryThatALiarMakesFailCanBeFinished(test *testing.T) {
	test.Parallel()
	t := failByALie(test)
	t.run("recover * --steward steward --timeout 2s --accept-loss")
	t.writes("app.json")
}

func TestARecoveryThatALiarMakesFailHaltsNobody(test *testing.T) {
	test.Parallel()
	if openbug.MayFail(test, "R535", `should not contain "halted"`) {
		return
	}
	t := failByALie(test)
	require.NotContains(t, t.run("status --home %s", t.Peers[0].Home), "halted")
}

// unsyncedHost never tells a steward that it has synced, as if its disk were slow.
type unsyncedHost struct{ host.Host }

func (h unsyncedHost) Send(to host.Addr, m wire.Message) {
	if presence, ok := m.(*wire.Presence); !ok || !presence.Synced {
		h.Host.Send(to, m)
	}
}

func TestWriteOffSaysThatAVoterAnswersThoughItHasNotSynced(test *testing.T) {
	test.Parallel()
	ring := peertest.Start(test, peertest.Config{Depth: new(uint8(0)), Tune: func(_ int, options *peer.Options) {
		options.Wrap = func(h host.Host, build func(host.Host) host.Machine) host.Machine {
			return build(unsyncedHost{h})
		}
	}})
	t := oneLeft(governed{terminal{test, ring.Dir}, ring})
	t.refused("write-off * --timeout 5s --steward steward"+t.homes(3, 0), "answers, so it is not missing")
}
