package peer

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/node"
)

// liveYear has a peer that would like some arcs of 1 GB, whose traffic swings by day and by week. It gives its worst month, and how many arcs it copied.
func liveYear(limitGB, arcGB, wanted float64) (worstGB, copies, meanHeld float64) {
	const width, hours = 1.0 / 4096, 365 * 24
	var m month
	now, held := time.Date(2027, 1, 9, 0, 0, 0, 0, time.UTC), 0.0
	m.add(stretch{}, now, uint64(limitGB*1e9), 15)
	for hour := range hours {
		next := min(wanted, math.Floor(m.Ceiling/width))
		copied := max(next-held, 0)
		held, copies, now = next, copies+copied, now.Add(time.Hour)
		busy := (1 + 0.8*math.Sin(float64(hour)*2*math.Pi/24)) * (1 + 0.1*math.Sin(float64(hour)*2*math.Pi/168))
		bytes := held*arcGB/720*busy + copied + 0.002
		m.add(stretch{time.Hour, uint64(bytes * 1e9), uint64(copied * 1e9), held * width, width}, now, uint64(limitGB*1e9), 15)
		worstGB, meanHeld = max(worstGB, float64(m.Bytes)/1e9), meanHeld+held/hours
	}
	return worstGB, copies, meanHeld
}

func TestAPeerKeepsToItsMonthlyTrafficAndNothingBounces(t *testing.T) {
	for limit := 20.0; limit < 700; limit += 5 {
		worst, copies, held := liveYear(limit, 70, 5)
		require.Less(t, worst, limit)
		require.LessOrEqual(t, copies, 5+3.0, "with %v GB", limit)
		require.GreaterOrEqual(t, held+0.1, min(math.Floor(0.7*limit/70), 5), "with %v GB", limit)
	}
}

func TestAWrongClockDoesNotWipeTheMonth(t *testing.T) {
	var m month
	now := time.Date(2027, 1, 20, 0, 0, 0, 0, time.UTC)
	for _, at := range []time.Time{now, time.Unix(0, 0), now, now.In(time.FixedZone("", -5*3600))} {
		m.add(stretch{bytes: 10}, at, 100, 1)
	}
	m.add(stretch{}, now, 100, 10)
	require.EqualValues(t, 40, m.Bytes)

	m.add(stretch{}, now.AddDate(5, 0, 0), 100, 1)
	m.add(stretch{bytes: 95}, now, 100, 1)
	m.add(stretch{}, now, 100, 1)
	require.Zero(t, m.Ceiling)
	m.add(stretch{}, now.AddDate(0, 1, 0), 100, 1)
	require.Positive(t, m.Ceiling)
}

func TestAClockThatIsPutBackDoesNotRenewASpentMonth(t *testing.T) {
	var m month
	now := time.Date(2027, 1, 20, 0, 0, 0, 0, time.UTC)
	m.add(stretch{bytes: 95}, now, 100, 1)
	for _, at := range []time.Time{now.AddDate(-1, 0, 0), time.Unix(0, 0), now} {
		m.add(stretch{}, at, 100, 1)
		require.Zero(t, m.Ceiling, at)
	}
	m.add(stretch{}, now.AddDate(0, 1, 0), 100, 1)
	require.Positive(t, m.Ceiling)
}

func TestAnotherFirstDayDoesNotWipeTheMonth(t *testing.T) {
	var m month
	now := time.Date(2027, 1, 9, 12, 0, 0, 0, time.UTC)
	m.add(stretch{bytes: 95}, now, 100, 10)
	m.add(stretch{}, now.Add(time.Minute), 100, 9)
	require.EqualValues(t, 95, m.Bytes)
	m.add(stretch{}, now.AddDate(0, 1, 0), 100, 9)
	require.Zero(t, m.Bytes)
}

func TestAClockThatLeapsAheadDoesNotRenewASpentMonth(t *testing.T) {
	var m month
	now := time.Date(2027, 1, 20, 0, 0, 0, 0, time.UTC)
	m.add(stretch{bytes: 95}, now, 100, 1)
	m.add(stretch{length: time.Minute}, now.AddDate(0, 1, 0), 100, 1)
	m.add(stretch{length: time.Minute}, now.Add(2*time.Minute), 100, 1)
	require.EqualValues(t, 95, m.Bytes)
}

func TestALeapUnderARunningPeerRenewsNothing(t *testing.T) {
	m := &meter{limit: 100, firstDay: 1, uptime: uptime()}
	m.month.add(stretch{bytes: 95}, time.Now().AddDate(0, -2, 0), m.limit, m.firstDay)
	require.EqualValues(t, 95, m.look(&node.Status{}).Bytes)
}

func TestAMonthThatVersion05KeptInTwoFilesIsWhole(t *testing.T) {
	home, saved := Home(t.TempDir()), month{Bytes: 7}
	saved.add(stretch{bytes: 2}, time.Now(), 100, 1)
	apart := map[string]any{"counted": saved.Counted, "last": saved.Last}
	saved.Counted, saved.Last = time.Time{}, lastMonth{}
	require.NoError(t, jsonfile.Write(home.path(monthFile), saved, jsonfile.Public))
	require.NoError(t, jsonfile.Write(home.path(monthClockFile), apart, jsonfile.Public))
	m, err := home.openMeter(&Settings{MonthlyTraffic: new(uint64(100))})
	require.NoError(t, err)
	require.EqualValues(t, 2, m.month.Bytes)
	require.EqualValues(t, 7, m.month.Last.Bytes)
}
