package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/snapshot"
	"github.com/lanternfield/ringcohort/internal/whole"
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

// Only a list that an import left unfinished is continued. Any other that is shorter than the file's differs from it.
func TestImportExtendsNoListButItsOwn(t *testing.T) {
	list := func(key string, items int) string {
		return fmt.Sprintf(`{"key":%q,"items":[%s{"value":"x"}]}`+"\n", key, strings.Repeat(`{"value":"x"},`, items-1))
	}
	client := importedRing(t, list("older", batchItems)+list("shortened", batchItems+1))
	page, err := whole.One(t.Context(), client, whole.Page("shortened", 0))
	require.NoError(t, err)
	_, err = whole.One(t.Context(), client, ringcohort.Op{Kind: ringcohort.OpRemove, Key: "shortened", Item: page.Items[batchItems].ID})
	require.NoError(t, err)
	items := slices.Repeat([]ringcohort.Item{{Value: []byte("x")}}, batchItems+1)
	_, err = client.Do(t.Context(), ringcohort.Txn{Ops: stepsOf("unfinished", ringcohort.Result{Kind: ringcohort.KindList, Items: items})[0]})
	require.NoError(t, err)

	file := list("older", batchItems+1) + list("shortened", batchItems+1) + list("unfinished", batchItems+1)
	report, err := Import{Client: client, Progress: quiet}.Run(t.Context(), strings.NewReader(file))
	require.NoError(t, err)
	assert.Equal(t, Imported{Written: 1, Kept: []string{"older", "shortened"}, OthersKnown: true}, report)
	assert.Equal(t, list("older", batchItems)+list("shortened", batchItems)+list("unfinished", batchItems+1), exportRing(t, client))
}

func TestAnAppsOwnEditIsNotTakenForAnImportsMark(t *testing.T) {
	list := func(items int) string {
		return `{"key":"k","items":[` + strings.Repeat(`{"value":"x"},`, items-1) + `{"value":"x"}]}` + "\n"
	}
	file := list(batchItems - 1 + unfinishedMark)
	m := filled(t, file)
	ops := []ringcohort.Op{{Kind: ringcohort.OpAppend, Key: "k", Value: []byte("x")}}
	for _, item := range m.Keys()["k"].Items[:unfinishedMark] {
		ops = append(ops, ringcohort.Op{Kind: ringcohort.OpRemove, Key: "k", Item: item.ID})
	}
	apply(t, m, ops...)
	report, err := load(t, m, file, false)
	require.NoError(t, err)
	assert.Equal(t, []string{"k"}, report.Kept)
	assertHolds(t, m, list(batchItems))
}
