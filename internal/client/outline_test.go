package client_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/genesis"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAnOutlineCostsAFirstContactNoRoundTrip(t *testing.T) {
	t.Parallel()
	link := sim.Link{RTT: roundTrip}
	r, err := simring.New(simring.Config{
		World: sim.Config{Seed: 1, Link: link}, Peers: simring.Servers(64), Arcs: 64,
		Settings: wire.Settings{Voters: 4, ArcPeers: 1000}, Age: genesis.Age{Checkpoint: 24 * time.Hour, Cohorts: time.Minute},
	})
	require.NoError(t, err)
	r.Run(30 * time.Second)
	office := r.NewApp("shop")
	var took [2]time.Duration
	lacked := 0
	for i := range 20 {
		phone := office.Device(sim.HostConfig{Link: link})
		phone.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
			if locate, is := m.(*wire.Locate); is && locate.LacksAnchor {
				lacked++
			}
			return m
		})
		phone.Client, _ = phone.Cold()
		phone.Timeout = office.Timeout
		for j, app := range []*simring.App{phone, r.Connect(office.File, sim.HostConfig{Link: link})} {
			call := app.Go(client.Txn{Ops: []client.Op{addOp(fmt.Sprint("k", i, j), 1)}})
			reply, err := call.Wait()
			require.NoError(t, err)
			took[j] += call.Took
			receipt, err := json.Marshal(reply.Receipt)
			require.NoError(t, err)
			small := *office.File
			small.Charters = small.Outlined(r.Genesis.Scheme)
			for _, verifier := range []*client.App{office.File, &small} {
				verified, err := client.VerifyReceipt(r.Genesis.Scheme, verifier, receipt)
				require.NoError(t, err)
				require.False(t, verified.Arcs[0].Retired)
			}
		}
	}
	require.GreaterOrEqual(t, lacked, 20)
	t.Log(took[0]/20, took[1]/20)
	require.Less(t, took[0]-took[1], 20*roundTrip/2)
}

// outlinedRing has enough arcs for its charter and checkpoints to be outlined.
func outlinedRing(t *testing.T) (r *simring.Ring, checkpoint func(serial uint64, revoked ...wire.Key) wire.SignedCharter) {
	r, err := simring.New(simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(32), Arcs: 64, Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
	require.NoError(t, err)
	r.Run(5 * time.Second)
	return r, func(serial uint64, revoked ...wire.Key) wire.SignedCharter {
		next := r.Genesis.Founding.Charter.Charter
		next.Serial, next.Revoked = serial, revoked
		return r.Genesis.Sign(next)
	}
}

func withOutlineOf(r *simring.Ring, file client.App, checkpoint wire.SignedCharter) *client.App {
	file.Charters = append(slices.Clip(file.Charters), checkpoint)
	file.Charters = file.Outlined(r.Genesis.Scheme)
	return &file
}

func TestADeviceIsServedThoughPeersHaveDroppedTheCheckpointOfItsOutline(t *testing.T) {
	t.Parallel()
	for name, serial := range map[string]uint64{"for a later one": 2, "for one that missed it": 1} {
		t.Run(name, func(t *testing.T) {
			r, checkpoint := outlinedRing(t)
			other := checkpoint(1).Charter
			other.Anchors = slices.Clone(other.Anchors)
			other.Anchors[0].Cohort[0]++ // so that it has another root
			dropped, kept := r.Genesis.Sign(other), wire.SignedCharter{}
			for i := byte(0); ; i++ {
				kept = checkpoint(serial, wire.Key{i})
				if a, b := identity.CharterDigest(&dropped.Charter), identity.CharterDigest(&kept.Charter); bytes.Compare(a[:], b[:]) < 0 {
					break
				}
			}
			for _, p := range r.Peers {
				require.NoError(t, p.Trust.AdoptAll([]wire.SignedCharter{dropped, kept}))
				require.Len(t, p.Trust.Chain(), 2)
			}
			r.Run(5 * time.Second)
			office := r.NewApp("shop")
			phone, file := office.Device(sim.HostConfig{}), withOutlineOf(r, *office.File, dropped)
			trust, err := identity.NewDeviceTrust(r.Genesis.Scheme, file.Charters...)
			require.NoError(t, err)
			phone.Spawn(func(h host.Host) host.Machine {
				phone.Client, err = client.New(h, trust, file)
				require.NoError(t, err)
				return phone.Client
			})
			phone.Timeout = office.Timeout
			require.NoError(t, phone.Put("k", "v"))
		})
	}
}

func TestADeviceChecksAReceiptFromBeforeTheFirstCheckpoint(t *testing.T) {
	t.Parallel()
	r, checkpoint := outlinedRing(t)
	office := r.NewApp("shop")
	reply, err := office.Do(addOp("k", 1))
	require.NoError(t, err)
	receipt, err := json.Marshal(reply.Receipt)
	require.NoError(t, err)
	_, err = client.VerifyReceipt(r.Genesis.Scheme, withOutlineOf(r, *office.File, checkpoint(1)), receipt)
	require.NoError(t, err)
}

// outlinedDevice has a file with only the outline of a checkpoint that has revoked a key.
func outlinedDevice(t *testing.T, revoked wire.Key) (*simring.Ring, *simring.App, *identity.Trust) {
	r, checkpoint := outlinedRing(t)
	revocation := checkpoint(1, revoked)
	for _, p := range r.Peers {
		require.NoError(t, p.Trust.Adopt(&revocation))
	}
	office := r.NewApp("shop")
	phone, file := office.Device(sim.HostConfig{}), withOutlineOf(r, *office.File, revocation)
	trust, err := identity.NewDeviceTrust(r.Genesis.Scheme, file.Charters...)
	require.NoError(t, err)
	phone.Spawn(func(h host.Host) host.Machine {
		phone.Client, err = client.New(h, trust, file)
		require.NoError(t, err)
		return phone.Client
	})
	phone.Timeout = office.Timeout
	return r, phone, trust
}

func TestADeviceThatStaysLearnsWhomItsOutlinesCheckpointRevoked(t *testing.T) {
	t.Parallel()
	r, phone, trust := outlinedDevice(t, wire.Key{7})
	for range 2 {
		require.NoError(t, phone.Put("k", "v"))
		r.Run(time.Minute)
	}
	require.True(t, trust.Revoked(wire.Key{7}))
	reply, err := phone.Do(addOp("other", 1))
	require.NoError(t, err)
	receipt, err := json.Marshal(reply.Receipt)
	require.NoError(t, err)
	_, err = client.VerifyReceipt(r.Genesis.Scheme, phone.File, receipt)
	require.NoError(t, err)
}

func TestADeviceKnowsWhomItsOutlinesCheckpointRevokedFromItsFirstRequest(t *testing.T) {
	if openbug.Fails(t, "E12", "the device knows of no revocation") {
		return
	}
	_, phone, trust := outlinedDevice(t, wire.Key{7})
	require.NoError(t, phone.Put("k", "v"))
	require.True(t, trust.Revoked(wire.Key{7}), "the device knows of no revocation")
}
