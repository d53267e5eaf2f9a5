package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/snapshot"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

// viewer is an app that acts as its snapshot is taken.
type viewer interface {
	View(context.Context, func(snapshot.Reader) error) error
}

func exportRing(t *testing.T, client Client) string {
	spool, err := os.CreateTemp(t.TempDir(), "")
	require.NoError(t, err)
	defer spool.Close()
	var out strings.Builder
	export := Export{Client: client, App: &ringcohort.App{}, Spool: spool, Progress: quiet}
	if own, ok := client.(viewer); ok {
		export.view = own.View
	}
	_, err = export.Run(t.Context(), &out)
	require.NoError(t, err)
	return plain(out.String())
}

func importedRing(t *testing.T, text string) *ringcohort.Client {
	client := wholetest.Ring(t)
	_, err := Import{Client: client, Progress: quiet}.Run(t.Context(), strings.NewReader(text))
	require.NoError(t, err)
	return client
}

func TestEveryKindSurvivesARing(t *testing.T) {
	assert.Equal(t, sample, exportRing(t, importedRing(t, sample)))
}

func TestMoneyMovesToAFreshRingUnderLoad(t *testing.T) {
	client := importedRing(t, accounts(140)) // more than one transaction can read
	ctx, stop := context.WithCancel(t.Context())
	var payers, started sync.WaitGroup
	defer payers.Wait()
	defer stop()
	for range 8 {
		started.Add(1)
		payers.Go(func() {
			for paid := sync.OnceFunc(started.Done); ctx.Err() == nil; paid() {
				from := rand.N(40)
				_, _ = client.Transfer(ctx, fmt.Sprintf("account/%04d", from), fmt.Sprintf("account/%04d", from+1+rand.N(9)), 1+rand.Int64N(9))
			}
		})
	}
	started.Wait()
	export := exportRing(t, client)
	stop()
	assert.NotEqual(t, accounts(140), export, "no transfer went through")
	assert.EqualValues(t, 14000, money(t, exportRing(t, importedRing(t, export))))
}
