package main

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/revival"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// hidingHost makes a voter say that it has stored no draft but the one that it was last asked to.
type hidingHost struct {
	host.Host
	host.Machine
	config *node.Config
	asked  wire.Hash
}

func (h *hidingHost) Receive(from host.Sender, m wire.Message) {
	if ask, ok := m.(*wire.NomineesAsk); ok && ask.Nominee != nil {
		h.asked = ask.Nominee.Cohort.Hash()
	}
	h.Machine.Receive(from, m)
}

func (h *hidingHost) Send(to host.Addr, m wire.Message) {
	if answer, ok := m.(*wire.Nominees); ok {
		answer.Nominees = slices.DeleteFunc(answer.Nominees, func(n wire.Nominee) bool { return n.Cohort.Hash() != h.asked })
		answer.Testimony.Stored = slices.DeleteFunc(answer.Testimony.Stored, func(id wire.Hash) bool { return id != h.asked })
		revival.SignTestimony(h.config.Trust, h.config.Signer, &answer.Testimony)
	}
	h.Host.Send(to, m)
}

// Bo signs the first recovery, and never hears that it was completed. Cy knows nothing of it, and the voter that both sides share hides it.
func TestAnArcIsNotRecoveredOnBothSidesOfACut(test *testing.T) {
	test.Parallel()
	ring := peertest.Start(test, peertest.Config{Peers: 7, Voters: 7, Depth: new(uint8(0)), Tune: func(i int, options *peer.Options) {
		if i == 3 {
			config := new(node.Config)
			options.Configure = func(c *node.Config) { *config = *c }
			options.Wrap = func(h host.Host, build func(host.Host) host.Machine) host.Machine {
				liar := &hidingHost{Host: h, config: config}
				liar.Machine = build(liar)
				return liar
			}
		}
	}})
	t := governed{terminal{test, ring.Dir}, ring}
	t.council(t.Ring)
	t.run("put k before --app app.json --timeout 30s")
	require.NoError(t, errors.Join(t.Stop(4), t.Stop(5), t.Stop(6)))
	t.run("recover * --steward steward --timeout 2s --via %s", t.Peers[0].Addr)
	t.run("recover order.json --steward bo --timeout 2s --via %s", t.Peers[0].Addr)
	require.NoError(t, t.Stop(3))
	t.run("sign checkpoint.json --steward steward --timeout 10s")
	t.run("put k saved --app app.json --remember off --timeout 30s --via %s", t.Peers[0].Addr)

	t.only(3, 4, 5, 6)
	far := " --timeout 3s --via " + t.Peers[3].Addr
	t.run("recover * --steward cy --order second.json%s", far)
	t.refused("recover second.json --steward bo --out rival.json"+far, "has halted nobody")
	require.NotContains(t, t.run("status --home %s", t.Peers[4].Home), "halted")

	t.run("recover * --steward bo --order third.json%s", far)
	t.run("recover third.json --steward cy --out rival.json%s", far)
	t.refused("sign rival.json --steward bo"+far, "another recovery of this arc may be serving")

	require.NoError(t, errors.Join(t.Restart(0), t.Restart(1), t.Restart(2)))
	require.Contains(t, t.run("get k --app app.json --remember off --timeout 30s --via %s", t.Peers[0].Addr), "saved")
}

func TestARecoveryNeedsAMajorityOfTheCouncil(test *testing.T) {
	t := govern(test, 7)
	t.run("keygen steward --out bo")
	t.run("checkpoint --council steward,bo --threshold 1 --steward steward --out council.json")
	t.run("sign council.json --steward bo --via %s", t.Peers[0].Addr)
	t.run("put k before --app app.json --timeout 30s")
	require.NoError(t, errors.Join(t.Stop(4), t.Stop(5), t.Stop(6)))
	require.Contains(t, t.run("recover * --steward steward --timeout 2s --via %s", t.Peers[0].Addr), "1 more must sign")
	require.Contains(t, t.run("sign checkpoint.json --steward bo --timeout 10s"), "peers confirmed")
	require.Contains(t, t.run("get k --app app.json --remember off --timeout 30s --via %s", t.Peers[0].Addr), "before")
}

// The two drafts share two voters, and each could serve with one of them. The first one's last signer knows nothing of the second.
func TestTheLastSignerLooksAgainForARivalsVoters(test *testing.T) {
	t := govern(test, 7)
	t.council(t.Ring)
	t.awaitCheckpoint(100)
	via := " --timeout 3s --via " + t.Peers[2].Addr
	t.only(0, 1, 2, 3)
	t.run("recover * --steward steward%s", via)
	t.run("recover order.json --steward bo --out first.json%s", via)
	t.only(2, 3, 4, 5, 6)
	t.refused("recover order.json --steward cy --out second.json"+via, "another recovery of this arc may be serving")
	t.run("recover order.json --steward cy --out second.json --accept-loss%s", via)
	t.only(0, 1, 2)
	t.refused("sign first.json --steward steward"+via, "another recovery of this arc may be serving")
}

// One of four survivors misses the checkpoint. With the three voters that were lost, it makes a majority again.
func TestSurvivorsRememberARecoveryThatItsStewardHasForgotten(test *testing.T) {
	t := govern(test, 7)
	t.writes("app.json")
	t.copyDir("steward", "backup")
	t.only(0, 1, 2, 3)
	s, err := steward.Open(filepath.Join(t.dir, "steward"))
	require.NoError(t, err)
	_, err = s.SignCheckpoint(t.draftRecovery(s, false))
	require.NoError(t, err)
	require.NoError(t, t.Stop(3))
	t.run("publish --steward steward")
	t.writes("app.json")

	t.only(3, 4, 5, 6)
	again := "recover * --steward backup --timeout 3s --via " + t.Peers[4].Addr
	t.refused(again, "halted nobody: another recovery of this arc may be serving")
	t.refused(again+" --accept-loss", "3 voters of arc * are missing")
}
