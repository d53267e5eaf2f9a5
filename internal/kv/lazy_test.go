package kv_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
)

// plainDisk is a Memory that counts the changes that it is given.
type plainDisk struct {
	kv.Disk
	memory  *kv.Memory
	changes int
}

func (d *plainDisk) Get(key []byte) []byte { return d.memory.Get(key) }
func (d *plainDisk) Snapshot() kv.Snapshot { return d.memory.Snapshot() }

func (d *plainDisk) Scan(within kv.Range, visit func(key, value []byte) bool) {
	d.memory.Scan(within, visit)
}

func (d *plainDisk) Write(changes []kv.Change, cleared ...kv.Range) {
	d.changes += len(changes)
	d.memory.Write(changes, cleared...)
}

// stillHost has one timer, which only the test fires.
type stillHost struct {
	host.Host
	fire func()
}

func (h *stillHost) Elapsed() time.Duration { return 0 }
func (h *stillHost) Stop()                  { h.fire = nil }

func (h *stillHost) After(_ time.Duration, fire func()) host.Timer {
	h.fire = fire
	return h
}

func listed(state kv.Reader, within kv.Range, most int) (found []string) {
	state.Scan(within, func(key, value []byte) bool {
		found = append(found, string(key)+"="+string(value))
		return len(found) < most
	})
	return found
}

func TestLazyReadsAsIfItWroteAtOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	key := func() []byte { return fmt.Appendf(nil, "k%02d", random.IntN(100)) }
	disk, model := &plainDisk{memory: kv.NewMemory()}, kv.NewMemory()
	lazy := kv.NewLazy(&stillHost{}, disk, 5000)
	for step := range 5000 {
		layer := kv.NewLayer(lazy)
		for range random.IntN(8) {
			if k := key(); random.IntN(3) == 0 {
				layer.Delete(k)
			} else if layer.Get(k) == nil && step%2 == 0 {
				layer.Create(k, fmt.Append(nil, step))
			} else {
				layer.Set(k, fmt.Append(nil, step))
			}
		}
		within, most := kv.Range{Start: key(), End: key()}, 1+random.IntN(50)
		backward, all := within, listed(layer, within, 100)
		backward.Backward = true
		slices.Reverse(all)
		require.Equal(t, all[:min(len(all), most)], listed(layer, backward, most))
		switch random.IntN(40) {
		case 0:
			model.Write(layer.Changes(), within)
			lazy.Write(layer.Changes(), within)
			require.Equal(t, listed(model, kv.Prefixed([]byte("k")), 100), listed(disk, kv.Prefixed([]byte("k")), 100))
		case 1:
			require.Equal(t, listed(model, within, most), listed(lazy.Snapshot(), within, most))
		default:
			model.Write(layer.Changes())
			require.Equal(t, listed(model, within, most), listed(layer, within, most))
			lazy.Stage(layer)
		}
		require.Equal(t, listed(model, within, most), listed(lazy, within, most))
		require.Equal(t, model.Get(within.Start), lazy.Get(within.Start))
	}
}

func TestStagedChangesWaitForTheTimerOrTheLimit(t *testing.T) {
	h, disk := &stillHost{}, &plainDisk{memory: kv.NewMemory()}
	lazy := kv.NewLazy(h, disk, 1000)
	stage := func(key string, value []byte) {
		layer := kv.NewLayer(lazy)
		layer.Set([]byte(key), value)
		lazy.Stage(layer)
	}
	for i := range 100 {
		stage("hot", fmt.Append(nil, i))
	}
	lazy.WriteAhead([]kv.Change{{Key: []byte("block"), Value: []byte("1")}})
	require.Nil(t, disk.Get([]byte("hot")))
	fire := h.fire
	h.Stop()
	fire()
	require.Equal(t, "99", string(disk.Get([]byte("hot"))))
	require.Equal(t, 2, disk.changes)

	stage("large", make([]byte, 1000))
	require.NotNil(t, disk.Get([]byte("large")))
	require.Nil(t, h.fire, "an idle store needs no timer")
}

func TestKeysThatAgreeAtLengthAreStagedInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	disk, model, all := &plainDisk{memory: kv.NewMemory()}, kv.NewMemory(), kv.Range{End: []byte{2}}
	lazy := kv.NewLazy(&stillHost{}, disk, 1<<30)
	for range 40 {
		layer := kv.NewLayer(lazy)
		for range random.IntN(300) {
			key := make([]byte, 1+random.IntN(200)) // zeros, which a short key's padding has too
			key[random.IntN(len(key))] = byte(random.IntN(2))
			layer.Set(key, []byte{byte(random.Uint32())})
		}
		model.Write(layer.Changes())
		lazy.Stage(layer)
		require.Equal(t, listed(model, all, 1<<30), listed(lazy, all, 1<<30))
	}
}

func TestAKeyThatComesAndGoesWhileStagedNeverReachesTheDisk(t *testing.T) {
	h, disk := &stillHost{}, &plainDisk{memory: kv.NewMemory()}
	lazy := kv.NewLazy(h, disk, 1<<20)
	stage := func(change func(*kv.Layer, []byte, []byte), value []byte) {
		layer := kv.NewLayer(lazy)
		change(layer, []byte("intent"), value)
		lazy.Stage(layer)
	}
	stage((*kv.Layer).Create, []byte{1})
	stage((*kv.Layer).Set, nil)
	h.fire()
	require.Zero(t, disk.changes)

	stage((*kv.Layer).Create, []byte{1})
	h.fire()
	stage((*kv.Layer).Set, nil)
	stage((*kv.Layer).Create, []byte{2})
	stage((*kv.Layer).Set, nil)
	h.fire()
	require.Nil(t, disk.Get([]byte("intent")))
}
