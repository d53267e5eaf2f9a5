package formats

import (
	"crypto/rand"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/steward"
)

const ownerFile = "owner.json"

// saveMembers makes a second app, in which ada and bo remain, and eve has been removed.
func (w *world) saveMembers(s *steward.Steward) {
	t, ctx := w.t, w.t.Context()
	app, err := s.InviteApp(rand.Reader, "club", 0)
	require.NoError(t, err)
	app.Members, app.Peers = true, w.app().Peers
	require.NoError(t, app.Save(filepath.Join(w.dir, ownerFile)))
	owner := w.connect(ownerFile)
	for _, name := range []string{"ada", "bo", "eve"} {
		invitation, err := owner.Invite(ctx, name, 0)
		require.NoError(t, err)
		pass, err := ringcohort.Join(ctx, invitation.Link, ringcohort.Network(w), ringcohort.Timeout(patience))
		require.NoError(t, err)
		require.NoError(t, pass.Save(filepath.Join(w.dir, name+".json")))
		require.NoError(t, owner.Grant(ctx, name, ringcohort.Grant{Group: "board", Right: ringcohort.RightPost, BudgetBytes: 10_000}))
		require.NoError(t, owner.OpenAccount(ctx, name, ringcohort.Account{Currency: "hours", CreditLimit: 5}))
	}
	ada := w.connect("ada.json")
	_, err = ada.Put(ctx, "{board}ada", make([]byte, 6000))
	require.NoError(t, err)
	_, err = ada.Pay(ctx, w.connect("bo.json").Address(), 3, "hours", ringcohort.Note("lawn"))
	require.NoError(t, err)
	require.NoError(t, owner.RemoveMember(ctx, "eve", ""))
}

func (w *world) checkMembers() {
	t, ctx, ada, bo := w.t, w.t.Context(), w.connect("ada.json"), w.connect("bo.json")
	got, err := bo.Get(ctx, "{board}ada")
	require.NoError(t, err)
	require.Equal(t, ada.Address(), got.Author)
	history, err := bo.History(ctx, "", "hours", 0, 0)
	require.NoError(t, err)
	require.Equal(t, "lawn", history.Entries[0].Note)
	account, err := w.connect(ownerFile).Balance(ctx, "ada", "hours")
	require.NoError(t, err)
	require.Equal(t, ringcohort.Balance{Address: ada.Address(), Balance: -3, CreditLimit: 5}, account)
	for to, closing := range map[time.Time]int64{history.Entries[0].Time: 0, {}: 3} {
		statement, err := bo.Statement(ctx, "", "hours", time.Time{}, to)
		require.NoError(t, err)
		require.Equal(t, []any{int64(0), closing, false}, []any{statement.Opening, statement.Closing, statement.Trimmed})
	}
	_, err = ada.Put(ctx, "{board}more", got.Value)
	require.ErrorIs(t, err, ringcohort.ErrFull)
	_, err = w.connect("eve.json").Get(ctx, "{board}ada")
	require.ErrorIs(t, err, ringcohort.ErrDenied)

	// An old pass can make a spare, and old entries count beside new ones.
	require.NoError(t, w.connect(ownerFile).OpenAccount(ctx, "bo", ringcohort.Account{Currency: "hours", CreditLimit: 5}))
	spare, err := bo.Spare(ctx)
	require.NoError(t, err)
	require.NoError(t, spare.Save(filepath.Join(w.dir, "tablet.json")))
	tablet := w.connect("tablet.json")
	require.NoError(t, tablet.TakeOver(ctx))
	_, err = bo.Pay(ctx, ada.Address(), 1, "hours")
	require.ErrorIs(t, err, ringcohort.ErrDenied)
	_, err = tablet.Pay(ctx, ada.Address(), 1, "hours")
	require.NoError(t, err)
	statement, err := tablet.Statement(ctx, "", "hours", history.Entries[0].Time.Add(time.Millisecond), time.Time{})
	require.NoError(t, err)
	require.Equal(t, []any{int64(3), int64(2), 1, false}, []any{statement.Opening, statement.Closing, len(statement.Entries), statement.Trimmed})
}
