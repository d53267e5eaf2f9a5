package redis

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/txnjson"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

func TestAnotherCallersLostArcFailsNoScriptOnSoundKeys(t *testing.T) {
	t.Parallel()
	begun, resume := make(chan struct{}, 100), make(chan struct{})
	addr := serve(t, &wholetest.Memory{Line: func(txn ringcohort.Txn) error {
		begun <- struct{}{}
		<-resume
		if slices.ContainsFunc(txn.Ops, func(op ringcohort.Op) bool { return op.Key == "lost" }) {
			return txnjson.Errorf("unavailable", "the arc has no super-majority")
		}
		return nil
	}})
	hit := func(own string) caller {
		return login(t, addr).post(t, "EVAL redis.call('INCR',KEYS[1])return(redis.call('INCR',KEYS[2])) 2 shared "+own)
	}
	first := hit("first")
	<-begun
	doomed, sound := hit("lost"), hit("sound")
	time.Sleep(arrival)
	close(resume)
	first.hears(t, ":1")
	doomed.hears(t, "-UNAVAILABLE")
	require.Equal(t, ":1\r\n", sound.hear())
}
