package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier/couriertest"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// memoryDisk is as much of a disk as a peer that holds nothing uses.
type memoryDisk struct {
	kv.Disk
	memory *kv.Memory
}

func (d memoryDisk) Get(key []byte) []byte { return d.memory.Get(key) }

func (d memoryDisk) Scan(within kv.Range, visit func(key, value []byte) bool) {
	d.memory.Scan(within, visit)
}

func (d memoryDisk) Write(changes []kv.Change, cleared ...kv.Range) {
	d.memory.Write(changes, cleared...)
}

func (memoryDisk) AfterSync(func()) {}

func (memoryDisk) Usage() (used, free uint64) { return 0, 1 << 40 }

// signerOf is the key of a scripted ring's peer.
func signerOf(peer int) identity.Signer { return identity.Ed25519.Signer(identity.Seed{byte(peer)}) }

// idleNode is the first peer of a scripted ring, with an empty disk. Its clock never runs.
func idleNode(r *couriertest.Ring) *Node {
	signer := signerOf(0)
	return New(Config{
		Host: r.Host, Disk: memoryDisk{memory: kv.NewMemory()}, Trust: r.Trust, Signer: signer,
		Card: r.Admit(wire.Card{Role: wire.RolePeer, Key: signer.Key()}),
	})
}

func TestOnlyAPeerCanSendAShortcut(t *testing.T) {
	r := couriertest.New()
	n := idleNode(r)
	for role, answers := range map[wire.Role]int{wire.RoleApp: 0, wire.RolePeer: 1} {
		r.Sent = nil
		n.router.onShortcut(host.Sender{Addr: host.Addr{ID: r.Peers[1].ID}, Grant: &wire.Grant{Card: wire.Card{Role: role}}}, &wire.Shortcut{})
		require.Len(t, couriertest.Only[*wire.Located](r.Host), answers, "role %v", role)
	}
}

func TestReleasedDataIsKeptUntilACohortWithoutThePeerCommits(t *testing.T) {
	r := couriertest.New()
	n, old := idleNode(r), r.Cohorts[0]
	arc := old.Arc.Arc
	n.Disk.Write([]kv.Change{n.storage.release(arc, old.Cohort, 100)})
	dutyAfter := func(cohort *couriertest.Cohort, cert wire.Cert) wire.Duty {
		n.storage.confirmRelease(cohort.Cohort, &cert)
		require.Len(t, n.storage.leftovers, 1)
		return n.storage.leftovers[0].Duty
	}
	commitOf := func(c *couriertest.Cohort) wire.Cert {
		return c.Receipt(&wire.Submit{Entries: []wire.Entry{{Signed: wire.Signed{Txns: make([]wire.Txn, 1)}}}}).Cert
	}
	with := old.HandOver(old.Peers, arc)[0]
	without := with.HandOver(r.Peers[1:][:couriertest.Voters], arc)[0]
	require.Equal(t, wire.DutyRelease, dutyAfter(with, commitOf(with)), "the peer has a seat there")

	forged := commitOf(without)
	forged.Quorum.Signatures[1] = forged.Quorum.Signatures[0]
	require.Equal(t, wire.DutyRelease, dutyAfter(without, forged), "a signature is false")

	uncommitted := commitOf(without)
	uncommitted.Vote.Commit = nil
	for seat := range uncommitted.Quorum.Signatures {
		uncommitted.Quorum.Signatures[seat] = signerOf(1 + seat).Sign(r.Trust.Digest(lineage.PurposeVote, &uncommitted.Vote))
	}
	require.NoError(t, without.CheckCert(r.Trust, &uncommitted))
	require.Equal(t, wire.DutyRelease, dutyAfter(without, uncommitted), "nothing is committed")

	require.Equal(t, wire.DutySpare, dutyAfter(without, commitOf(without)))
}
