package members_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// sendAfresh uses a new client, which knows no group's secrets yet.
func (c *club) sendAfresh(member *simring.App, id string, ops ...client.Op) error {
	phone := c.Connect(member.File, sim.HostConfig{})
	defer phone.Kill()
	_, err := phone.Go(client.Txn{RequestID: id, Ops: ops}).Wait()
	return err
}

func payWithNote(to *simring.App, amount int64, note string) client.Op {
	op := pay(to, amount)
	op.Value = []byte(note)
	return op
}

func TestAResendGetsItsFirstOutcomeThoughTheRightsHaveGone(t *testing.T) {
	t.Parallel()
	c := spreadClub(t)
	c.grant("ada", "board", client.RightWrite)
	sendAll := func() {
		require.NoError(t, c.sendAfresh(c.ada, "to", payWithNote(c.eve, 5, "refund")))
		require.NoError(t, c.sendAfresh(c.eve, "from", pay(c.ada, 5)))
		require.NoError(t, c.sendAfresh(c.eve, "post", put("{board}bye", "bye")))
		require.NoError(t, c.sendAfresh(c.ada, "both", put("{board}ada", "paid"), pay(c.bo, 1)))
	}
	sendAll()
	require.NoError(t, c.admin.CloseAccount(t.Context(), "eve", coin))
	require.NoError(t, c.admin.Remove(t.Context(), "eve", "board"))
	c.grant("ada", "board", client.RightPost)
	keys := c.keysOf(c.owner, "board")
	sendAll()

	require.ErrorIs(t, c.sendAfresh(c.ada, "new", payWithNote(c.eve, 5, "refund")), &client.Error{Code: client.CodeCheckFailed})
	require.ErrorIs(t, c.sendAfresh(c.ada, "newer", put("{board}ada", "paid"), pay(c.bo, 1)), errInvalid)
	require.ErrorIs(t, c.sendAfresh(c.eve, "new", pay(c.ada, 5)), errDenied)
	require.ErrorIs(t, c.sendAfresh(c.eve, "newer", put("{board}bye", "bye")), errDenied)
	require.ErrorIs(t, c.sendAfresh(c.eve, "post", put("{board}other", "bye")), &client.Error{Code: client.CodeOutcomeUnknown})
	require.Equal(t, keys, c.keysOf(c.owner, "board"))
}

func TestAPaymentWithAnotherNoteIsNoResend(t *testing.T) {
	t.Parallel()
	c := spreadClub(t)
	for range 2 {
		for _, payer := range []*simring.App{c.ada, c.owner} {
			send := func(id, note string) error {
				op := payWithNote(c.bo, 5, note)
				op.From = addressOf(c.ada).String()
				return c.sendAfresh(payer, id, op)
			}
			require.NoError(t, send("ticket", "seat 1"))
			require.ErrorIs(t, send("ticket", "seat 2"), errInvalid)
			require.ErrorIs(t, send("ticket", ""), errInvalid)
			require.NoError(t, send("gift", ""))
			require.ErrorIs(t, send("gift", "seat 1"), errInvalid)
		}
		c.ada = c.accept(c.admin.Reset(t.Context(), "ada", 0))
	}
	require.Equal(t, []int64{-27, 27, 0}, c.books())
}

func TestAnOwnerThatUsesManyGroupsIsNeverDenied(t *testing.T) {
	t.Parallel()
	c := newClub(t, 1)
	for batch := range 45 {
		var ops []client.Op
		for i := range 100 {
			ops = append(ops, put(fmt.Sprint(batch, "/", i), ""))
		}
		c.must(c.owner.Do(append(ops, appendTo("{board}list", "x"))...))
	}
}

func TestNoOtherFileResendsAnIDThatAMemberDrew(t *testing.T) {
	t.Parallel()
	c := newClub(t, 1)
	payment := pay(c.bo, 5)
	payment.From = addressOf(c.ada).String()
	paid, err := c.ada.Do(payment)
	require.NoError(t, err)
	require.ErrorIs(t, c.sendAfresh(c.owner, paid.RequestID, payment), errInvalid)
	require.NoError(t, c.sendAfresh(c.ada, paid.RequestID, payment))
	require.Equal(t, []int64{-12, 12, 0}, c.books())
}

func TestAnInquiryEndsWhereverItsGroupsLie(t *testing.T) {
	t.Parallel()
	c := spreadClub(t)
	for i := range 32 {
		require.ErrorIs(t, c.sendAfresh(c.eve, fmt.Sprint(i), pay(c.bo, 1), put(fmt.Sprintf("{g%d}k", i), "v")), errDenied)
	}
}

func TestAResendAfterAResetIsNeverToldToTakeANewID(t *testing.T) {
	t.Parallel()
	c := newClub(t, 1)
	require.NoError(t, c.sendAfresh(c.ada, "order", pay(c.bo, 1), put("{diary}order", "tea")))
	require.ErrorIs(t, c.sendAfresh(c.ada, "order", pay(c.bo, 1), put("{diary}order", "gin")), errInvalid)
	c.ada = c.accept(c.admin.Reset(t.Context(), "ada", 0))
	require.ErrorIs(t, c.sendAfresh(c.ada, "order", pay(c.bo, 1), put("{diary}order", "tea")), &client.Error{Code: client.CodeOutcomeUnknown})
}

func TestNoMemberResendsAnIDThatTheOwnerDrew(t *testing.T) {
	t.Parallel()
	c := newClub(t, 1)
	payment := pay(c.bo, 5)
	payment.From = addressOf(c.ada).String()
	paid, err := c.owner.Do(payment)
	require.NoError(t, err)
	require.ErrorIs(t, c.sendAfresh(c.ada, paid.RequestID, payment), errInvalid)
}
