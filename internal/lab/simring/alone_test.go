package simring_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

func TestANewPeerThatReachesNobodySaysSo(t *testing.T) {
	s := newShop(t, 1, simring.Servers(voters))
	p := s.Join(simring.Servers(1)[0])
	heal := s.Partition(p.Host)
	s.Run(time.Minute)
	require.Contains(t, strings.Join(p.Node.Status().Warnings, "\n"), "reaches no other")
	heal()
	require.True(t, s.Await(2*time.Minute, func() bool { return len(p.Node.Status().Warnings) == 0 }))
}
