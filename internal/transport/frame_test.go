package transport

import (
	"bytes"
	"crypto/x509"
	"crypto/x509/pkix"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestDeepNestingGrowsNoStack(t *testing.T) {
	nested := bytes.Repeat([]byte{0x91}, 100000)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, inMessage := wire.Decode(append(wire.Encode(nil, &wire.Locate{})[:2], nested...))
	_, inCard := new(Loop).grantIn(&x509.Certificate{Extensions: []pkix.Extension{{Id: grantExtension, Value: nested}}})
	runtime.ReadMemStats(&after)
	require.Error(t, inMessage)
	require.Error(t, inCard)
	require.Less(t, after.StackInuse, before.StackInuse+2<<20)
}

func TestABroadcastIsEncodedOnceThoughHeartbeatsComeBetween(t *testing.T) {
	var last encoded
	long := &wire.Proposal{}
	first := last.frameOf(long)
	last.frameOf(&wire.Heartbeat{Long: 1})
	require.Same(t, &first[0], &last.frameOf(long)[0])
}
