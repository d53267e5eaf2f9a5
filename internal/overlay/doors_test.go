package overlay_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestARestartedPeerKnocksOnlyIfItsFullTableFailsIt(t *testing.T) {
	t.Parallel()
	w := found(t, 200)
	p, door := w.any(false), w.any(true)
	p.Kill()
	p.join = []string{door.addr()}
	knocks := 0
	p.Intercept(func(to host.Addr, m wire.Message) wire.Message {
		if to.ID == (wire.Key{}) {
			knocks++
		}
		return m
	})
	p.start()
	w.Run(30 * time.Second)
	require.Zero(t, knocks)

	p.Kill()
	w.partition(p)
	p.start()
	t.Log(w.within(time.Minute, func() error {
		if knocks == 0 {
			return errors.New("it has not knocked")
		}
		return nil
	}))
}
