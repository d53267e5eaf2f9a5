package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Every peer restarts between the sendings, so what the arcs remember comes from their disks.
func TestATransactionAcrossArcsThatIsResentAfterARekeyAppliesOnce(t *testing.T) {
	t.Parallel()
	r, err := simring.New(simring.Config{Peers: simring.Servers(4), Arcs: 2, Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
	require.NoError(t, err)
	old := r.NewApp("club")
	renewed := r.Connect(rekeyedFile(old.File), sim.HostConfig{})
	log, total := keyInHalf(old, 0, "log"), keyInHalf(old, 1, "total")
	send := func(app *simring.App, id, item string, checks ...client.Check) error {
		ops := []client.Op{{Kind: client.OpAppend, Key: log, Value: []byte(item)}, addOp(total, 1)}
		_, err := app.Go(client.Txn{RequestID: id, Checks: checks, Ops: ops}).Wait()
		return err
	}
	exists, failed := client.Check{Key: total, Exists: new(true)}, &client.Error{Code: client.CodeCheckFailed}
	require.ErrorIs(t, send(old, "early", "paid", exists), failed)
	require.NoError(t, send(old, "invoice", "paid"))
	for _, p := range r.Peers {
		p.Kill()
		p.Restart()
	}
	r.Run(15 * time.Second)

	require.ErrorIs(t, send(renewed, "early", "paid", exists), failed)
	require.NoError(t, send(renewed, "invoice", "paid"))
	require.ErrorContains(t, send(renewed, "invoice", "refunded"), "different request")
	reply, err := renewed.Do(getOp(log), getOp(total))
	require.NoError(t, err)
	require.Len(t, reply.Results[0].Items, 1)
	require.EqualValues(t, 1, reply.Results[1].Number)
}

// One client has heard that the old key is revoked, and seals with the new secret. The arc's voters have not heard yet.
func TestAResendWhileARevocationSpreadsIsNotInvalid(t *testing.T) {
	t.Parallel()
	r, err := simring.New(simring.Config{Peers: simring.Servers(4), Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
	require.NoError(t, err)
	old := r.NewApp("club")
	behind := rekeyedFile(old.File)
	behind.Predecessors = []client.Predecessor{{Key: wire.Key{9}, Generation: 1}}
	informed, uninformed := r.Connect(rekeyedFile(old.File), sim.HostConfig{}), r.Connect(behind, sim.HostConfig{})
	send := func(app *simring.App, item string) error {
		_, err := app.Go(client.Txn{RequestID: "invoice", Ops: []client.Op{{Kind: client.OpAppend, Key: "log", Value: []byte(item)}}}).Wait()
		return err
	}
	require.NoError(t, send(informed, "paid"))

	assert.NoError(t, send(uninformed, "paid"))
	assert.ErrorIs(t, send(uninformed, "refunded"), &client.Error{Code: client.CodeInvalid})
	assert.ErrorIs(t, send(old, "paid"), &client.Error{Code: client.CodeOutcomeUnknown}, "the old file cannot tell")
	reply, err := informed.Do(getOp("log"))
	require.NoError(t, err)
	require.Len(t, reply.Results[0].Items, 1)
}
