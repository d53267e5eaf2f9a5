package subject

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

type guide struct{ host.Machine }

func (guide) Guide(_ host.Sender, m *wire.Locate, answer func(wire.Message, bool)) {
	answer(&wire.Located{Position: m.Position}, true)
}

func TestAWrappedPeerStillAnswersLookupsInAHandshake(t *testing.T) {
	wrap, err := new(subject).wrapper()
	require.NoError(t, err)
	wrapped, guides := wrap(nil, func(host.Host) host.Machine { return guide{} }).(host.Guide)
	require.True(t, guides)
	var answers [][]wire.Message
	host.Ask(wrapped, host.Sender{}, []*wire.Locate{{Position: 7}}, func(all [][]wire.Message) { answers = all })
	require.Equal(t, [][]wire.Message{{&wire.Located{Position: 7}}}, answers)
}
