package ringcohort_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/transport"
)

func openLocal(t *testing.T, db *ringcohort.Client, group, dir string) *ringcohort.Local {
	l, err := db.Local(group, dir)
	require.NoError(t, err)
	t.Cleanup(l.Close)
	return l
}

type noNetwork struct{ transport.Network }

func (noNetwork) Dial(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }

// cutOff is a client that finds no peer.
func cutOff(t *testing.T, app *ringcohort.App) *ringcohort.Client {
	db, err := ringcohort.Connect(app, ringcohort.Remember(""), ringcohort.Network(noNetwork{}))
	require.NoError(t, err)
	t.Cleanup(func() { db.Close() })
	return db
}

func valuesOf(t *testing.T, l *ringcohort.Local) map[string]string {
	page, err := l.Find(ringcohort.Query{})
	require.NoError(t, err)
	values := map[string]string{}
	for _, e := range page.Entries {
		values[e.Key] = string(e.Value)
	}
	return values
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestALocalCopyFollowsItsGroupAndHidesItsMarker(t *testing.T) {
	db, group, ctx := open(t, appFile), rand.Text(), t.Context()
	key := "{" + group + "}k"
	l := openLocal(t, db, group, t.TempDir())
	must(l.Put(key, []byte("mine")))
	require.NoError(t, l.Sync(ctx))
	require.Len(t, must(db.List(ctx, group, "", 0)).Entries, 1)
	require.Len(t, must(db.Sorted(ctx, group, ringcohort.Range{})).Entries, 1)
	require.Len(t, must(db.Changes(ctx, group, "", 0)).Entries, 1)
	for page, err := range db.WatchGroup(ctx, group, "") {
		require.Len(t, must(page, err).Entries, 1)
		break
	}
	require.Equal(t, 1, must(db.DeleteGroup(ctx, group, "")))
	must(db.Put(ctx, key, []byte("another's")))
	saved := time.Now()
	must(db.Put(ctx, key+"2", nil))
	for status, err := range l.Watch(ctx) {
		if must(status, err).AsOf.After(saved) {
			require.Equal(t, "another's", valuesOf(t, l)[key])
			break
		}
	}
}

func TestMembersWorkOfflineAndARemovedOneGetsNothingNew(t *testing.T) {
	ctx, owner := t.Context(), open(t, peertest.Start(t, peertest.Config{}).OwnerFile(t))
	join := func(name string, right ringcohort.Right) (*ringcohort.App, *ringcohort.Client) {
		app := must(ringcohort.Join(ctx, must(owner.Invite(ctx, name, 0)).Link, ringcohort.Remember("")))
		require.NoError(t, owner.Grant(ctx, name, ringcohort.Grant{Group: "shop", Right: right}))
		require.NoError(t, owner.OpenAccount(ctx, name, ringcohort.Account{Currency: "hours", CreditLimit: 5}))
		db := must(ringcohort.Connect(app, ringcohort.Remember(""), ringcohort.Timeout(30*time.Second)))
		t.Cleanup(func() { db.Close() })
		return app, db
	}
	adaApp, ada := join("ada", ringcohort.RightWrite)
	boApp, bo := join("bo", ringcohort.RightPost)
	must(owner.Put(ctx, "{shop}tea", []byte("need")))
	dir := t.TempDir()
	for _, db := range []*ringcohort.Client{ada, bo} {
		l := openLocal(t, db, "shop", dir)
		require.NoError(t, l.Sync(ctx))
		l.Close()
	}

	offline := openLocal(t, cutOff(t, adaApp), "shop", dir)
	pay := ringcohort.Op{Kind: ringcohort.OpPay, To: bo.Address(), Amount: 3, Currency: "hours"}
	must(offline.Queue(ringcohort.Txn{Ops: []ringcohort.Op{pay, {Kind: ringcohort.OpPut, Key: "{shop}tea", Value: []byte("paid")}, pay}}))
	require.Equal(t, "paid", valuesOf(t, offline)["{shop}tea"])
	second := must(offline.Put("{shop}tea", []byte("follows from what is refused")))
	pay.Amount = 1
	must(offline.Queue(ringcohort.Txn{Ops: []ringcohort.Op{pay, {Kind: ringcohort.OpPut, Key: "{shop}jam", Value: []byte("paid")}, pay}}))
	must(offline.Put("{shop}jam", []byte("got")))
	adas := openLocal(t, ada, "shop", dir)
	require.NoError(t, adas.Sync(ctx))
	require.Equal(t, map[string]string{"{shop}tea": "need", "{shop}jam": "got"}, valuesOf(t, offline))
	clashes := must(adas.Status()).Clashes
	require.Len(t, clashes, 2)
	require.ErrorContains(t, clashes[0].Err, "too little money")
	require.Equal(t, second, clashes[1].ID)
	require.EqualValues(t, 2, must(bo.Balance(ctx, "", "hours")).Balance)

	bos := openLocal(t, bo, "shop", dir)
	for i := range 3 {
		must(bos.Put(fmt.Sprint("{shop}bo/", i%2), []byte("posted")))
	}
	must(bos.Put("{shop}tea", []byte("not his")))
	require.NoError(t, bos.Sync(ctx))
	require.Len(t, must(bos.Status()).Clashes, 1)
	kept := valuesOf(t, bos)
	require.Len(t, kept, 4)

	require.NoError(t, owner.RemoveMember(ctx, "bo", ""))
	must(adas.Put("{shop}secret", []byte("since")))
	require.NoError(t, adas.Sync(ctx))
	require.Len(t, valuesOf(t, adas), 5)
	must(bos.Put("{shop}late", nil))
	require.ErrorIs(t, bos.Sync(ctx), ringcohort.ErrDenied)
	status := must(bos.Status())
	require.ErrorIs(t, status.Problem, ringcohort.ErrDenied)
	require.Len(t, status.Clashes, 2)
	require.ErrorIs(t, status.Clashes[1].Err, ringcohort.ErrDenied)
	bos.Close()
	bos = openLocal(t, cutOff(t, boApp), "shop", dir)
	require.Equal(t, kept, valuesOf(t, bos))
	bos.Close()
	require.NoError(t, bo.EraseLocal("shop", dir))
	require.Empty(t, valuesOf(t, openLocal(t, bo, "shop", dir)))
}

func TestQueuedWritesOutlastAMembersNewPass(t *testing.T) {
	ctx, owner, dir := t.Context(), open(t, peertest.Start(t, peertest.Config{}).OwnerFile(t)), t.TempDir()
	old := must(ringcohort.Join(ctx, must(owner.Invite(ctx, "ada", 0)).Link, ringcohort.Remember("")))
	require.NoError(t, owner.Grant(ctx, "ada", ringcohort.Grant{Group: "shop", Right: ringcohort.RightPost}))
	queue := func(db *ringcohort.Client, value string) *ringcohort.Local {
		t.Cleanup(func() { db.Close() })
		l := openLocal(t, db, "shop", dir)
		must(l.Put("{shop}tea", []byte(value)))
		return l
	}
	l := queue(must(ringcohort.Connect(old, ringcohort.Remember(""))), "online")
	require.NoError(t, l.Sync(ctx))
	l.Close()
	queue(cutOff(t, old), "offline").Close()
	pass := must(ringcohort.Join(ctx, must(owner.ResetMember(ctx, "ada", 0)).Link, ringcohort.Remember("")))
	l = queue(must(ringcohort.Connect(pass, ringcohort.Remember(""))), "reset")
	require.NoError(t, l.Sync(ctx))
	require.Empty(t, must(l.Status()).Clashes)
	require.Equal(t, "reset", string(must(owner.Get(ctx, "{shop}tea")).Value))
}
