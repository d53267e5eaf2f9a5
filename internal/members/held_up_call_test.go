package members_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
)

func TestACallsWaitForItsGroupsSecretsCountsTowardsItsAge(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.must(c.owner.Do(put("{board}note", "milk")))
	release := c.owner.HoldUp()
	c.owner.Timeout = 25 * time.Minute
	call := c.owner.Go(client.Txn{RequestID: "upload 17", Ops: []client.Op{put("{board}note", "tea")}})
	c.Run(19 * time.Minute)
	c.owner.Intercept(nil)
	release()
	_, err := call.Wait()
	require.ErrorContains(t, err, "has lasted too long")
	require.EqualValues(t, "milk", c.must(c.owner.Do(get("{board}note"))).Value)
}
