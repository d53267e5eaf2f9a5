package pacemaker_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAClockThatKeepsSwingingCostsTheRole(t *testing.T) {
	const ahead, behind = 29 * time.Second, -4 * time.Minute
	for name, c := range map[string]struct {
		leads      []time.Duration
		gap        time.Duration
		complaints []int
	}{
		"steadily wrong": {[]time.Duration{behind, behind, behind, behind, behind}, time.Second, nil},
		"corrected":      {[]time.Duration{0, behind, behind, 0, 0}, time.Second, nil},
		"seldom set":     {[]time.Duration{ahead, behind, ahead, behind, ahead}, time.Minute, nil},
		"swinging":       {[]time.Duration{ahead, behind, ahead, behind}, time.Second, []int{1}},
	} {
		t.Run(name, func(t *testing.T) {
			v := newVoter(t, 3)
			for _, lead := range c.leads {
				v.Run(c.gap)
				v.Dated(lead)
				v.certify()
			}
			v.Run(0)
			require.Equal(t, c.complaints, v.complaints())
		})
	}
}
