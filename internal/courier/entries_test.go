package courier_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// evenEntries has one in each of 1,024 arcs, and says where each lies.
func evenEntries() (all courier.Entries, places map[wire.Hint]ring.Position) {
	places = map[wire.Hint]ring.Position{}
	for i, arc := range ring.Divide(10) {
		hint := wire.Hint{ID: wire.Key{byte(i), byte(i >> 8)}, Addr: fmt.Sprintf("198.51.%d.%d:7400", 100+i>>8, i&255)}
		all, places[hint] = append(all, courier.Entry{Hint: hint, Position: arc.Centre()}), arc.Centre()
	}
	return all, places
}

func TestDevicesBeginNearTheirKeyButOutsideItsArcAndSpreadEvenly(t *testing.T) {
	all, places := evenEntries()
	for _, at := range []ring.Position{0, 1 << 63, 1<<64 - 1} {
		arc, asked := ring.ArcAt(at, 10), map[wire.Hint]int{}
		for device := range 1000 {
			own := all.Draw(wire.Key{byte(device), byte(device >> 8)}, courier.DeviceEntries)
			near, far := own.Near(arc, at, uint64(device))
			require.Len(t, near, 3)
			require.NotEmpty(t, far)
			for _, hint := range near {
				asked[hint]++
				require.False(t, arc.Contains(places[hint]))
				require.Less(t, at.Distance(places[hint]), uint64(1<<64/32))
			}
		}
		for _, times := range asked {
			require.Less(t, times, 150, "of 3,000, for one hot key")
		}
	}
}

func TestEntriesAreSavedSmallAndDamageIsReported(t *testing.T) {
	all, _ := evenEntries()
	text, err := json.Marshal(all.Draw(wire.Key{}, courier.DeviceEntries))
	require.NoError(t, err)
	require.Less(t, len(text), 10_000)
	var read courier.Entries
	require.NoError(t, json.Unmarshal(text, &read))
	require.Equal(t, all.Draw(wire.Key{}, courier.DeviceEntries), read)
	for _, bad := range []string{`"x"`, `"AAAA@host:1"`, string(text[:49]) + `"`} {
		require.ErrorContains(t, json.Unmarshal([]byte(bad), &read), "damaged")
	}
}

func TestALyingHoldersAddressesSpoilNoFile(t *testing.T) {
	var told []courier.Entry
	for _, addr := range []string{"two words:1", "a\u2003b:1", "line\n:1", strings.Repeat("x", 200) + ":1", "a@b:1", "[2001:db8::1]:7400"} {
		told = append(told, courier.Entry{Hint: wire.Hint{Addr: addr}})
	}
	text, err := json.Marshal(courier.EntriesOf(told))
	require.NoError(t, err)
	var read courier.Entries
	require.NoError(t, json.Unmarshal(text, &read))
	require.Equal(t, courier.Entries{{Hint: wire.Hint{Addr: "a@b:1"}}, {Hint: wire.Hint{Addr: "[2001:db8::1]:7400"}}}, read)
}
