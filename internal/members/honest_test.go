package members_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/members"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAPosterChangesWhatItWrote(t *testing.T) {
	t.Parallel()
	c := spreadClub(t)
	require.Equal(t, addressOf(c.ada).String(), c.must(c.bo.Do(get("{board}ada"))).Author)
	require.Empty(t, c.must(c.bo.Do(get("{news}today"))).Author)
	require.ElementsMatch(t, []string{"{board}ada", "{board}list"}, c.keysOf(c.owner, "board"))
	hers := c.must(c.ada.Do(get("{board}list"))).Items[1].ID
	c.must(c.ada.Do(
		client.Op{Kind: client.OpReplace, Key: "{board}list", Item: hers, Value: []byte("tea")}, client.Op{Kind: client.OpRemove, Key: "{board}list", Item: hers},
		client.Op{Kind: client.OpExpire, Key: "{board}ada", TTL: time.Hour}, client.Op{Kind: client.OpDelete, Key: "{board}ada"}, put("{diary}tuesday", "tidied")))
	require.Equal(t, []string{"{board}list"}, c.keysOf(c.bo, "board"))

	c.must(c.ada.Do(get("{board}list"), get("{news}today"), get("{news}never")))
	both := []client.Op{put("{board}ada", "back"), get("{news}today")}
	_, err := c.ada.Do(both...)
	require.ErrorIs(t, err, errInvalid)
	_, err = c.ada.Do(appendTo("{diary}monday", "x"), pay(c.bo, 1))
	require.ErrorIs(t, err, errInvalid, "the key holds a value")
	c.grant("ada", "board", client.RightWrite)
	c.must(c.ada.Do(both...))
}

func TestAResendAppliesOnceAcrossNewSecretsAndANewPass(t *testing.T) {
	t.Parallel()
	c := spreadClub(t)
	payment := pay(c.bo, 5)
	payment.Value = []byte("dues")
	send := func(id string, op client.Op) error {
		_, err := c.ada.Go(client.Txn{RequestID: id, Ops: []client.Op{op}}).Wait()
		return err
	}
	for range 2 {
		require.NoError(t, send("dues", payment))
		require.NoError(t, send("tea", appendTo("{board}list", "tea")))
		c.bo = c.accept(c.admin.Reset(t.Context(), "bo", 0))
	}
	require.NoError(t, send("more dues", payment))
	require.ErrorIs(t, send("tea", appendTo("{board}list", "gin")), errInvalid)
	c.ada = c.accept(c.admin.Reset(t.Context(), "ada", 0))
	require.NoError(t, send("dues", payment))
	require.Equal(t, []int64{-17, 17, 0}, c.books())
	require.Len(t, c.must(c.bo.Do(get("{board}list"))).Items, 3)
	for _, member := range []*simring.App{c.ada, c.bo} {
		history, err := member.Members().History(t.Context(), "", coin, 2, 0)
		require.NoError(t, err)
		require.Equal(t, []any{true, "dues", "dues"}, []any{history.More, history.Entries[0].Note, history.Entries[1].Note})
		require.WithinDuration(t, c.Now(), history.Entries[0].Time, time.Minute)
	}
}

func TestWatchesGoOnUnderNewSecretsAndEndWithTheRight(t *testing.T) {
	t.Parallel()
	c := spreadClub(t)
	seen, ended := map[string]string{}, map[string]error{}
	for name, member := range map[string]*simring.App{"bo": c.bo, "eve": c.eve} {
		var key, group *client.Watcher
		key = member.Client.Watch("{board}ada", member.Timeout, func(r client.Result, err error) {
			if seen[name], ended[name] = seen[name]+string(r.Value), err; err == nil {
				key.Next()
			}
		})
		group = member.Client.WatchGroup("board", "", member.Timeout, func(page client.Changes, err error) {
			require.Empty(t, page.Unreadable)
			for _, entry := range page.Entries {
				seen[name+"'s group"] += string(entry.Value)
			}
			if ended[name+"'s group"] = err; err == nil {
				group.Next()
			}
		})
	}
	c.Run(2 * time.Second)
	require.NoError(t, c.admin.Remove(t.Context(), "eve", "board"))
	c.must(c.ada.Do(put("{board}ada", ", later")))
	c.Run(time.Second)
	require.Equal(t, map[string]string{"bo": "hers, later", "bo's group": "hers, later", "eve": "hers", "eve's group": "hers"}, seen)
	require.ErrorIs(t, ended["eve"], errDenied)
	require.ErrorIs(t, ended["eve's group"], errDenied)
	c.must(c.eve.Do(get("{news}today")))
}

func TestRemovalsAndGrantsAtOnceLeaveEveryMemberAbleToRead(t *testing.T) {
	t.Parallel()
	c := spreadClub(t)
	var phones []*simring.App
	for i := range 4 {
		phones = append(phones, c.accept(c.admin.Invite(t.Context(), fmt.Sprint(i), 0)))
	}
	var all sync.WaitGroup
	for _, name := range []string{"bo", "eve"} {
		all.Go(func() { assert.NoError(t, c.admin.Remove(t.Context(), name, "")) })
	}
	all.Go(func() {
		for i := range phones {
			assert.NoError(t, c.admin.Grant(t.Context(), fmt.Sprint(i), members.Grant{Group: "{board}", Right: client.RightRead}))
		}
	})
	all.Wait()
	c.must(c.ada.Do(put("{board}ada", "later")))
	for _, phone := range phones {
		require.Equal(t, "later", string(c.must(phone.Do(get("{board}ada"))).Value))
	}
}

func TestARemovalThatIsCutShortCanBeRunAgain(t *testing.T) {
	t.Parallel()
	c := spreadClub(t)
	generation := func() txn.Generation {
		return txn.BylineOf(c.draft(c.ada, put("{board}ada", "x")).Ops[0].Value).Generation
	}
	for allowed, whole := 1, false; !whole; allowed += 3 {
		var mu sync.Mutex
		cut, left, before := *c.admin, allowed, generation()
		cut.Do = func(ctx context.Context, txn client.Txn) (client.Reply, error) {
			mu.Lock()
			defer mu.Unlock()
			if left--; left < 0 {
				return client.Reply{}, client.Errorf(client.CodeUnavailable, "cut")
			}
			return c.admin.Do(ctx, txn)
		}
		whole = cut.Remove(t.Context(), "eve", "") == nil
		c.carriesOn()
		require.NoError(t, c.admin.Remove(t.Context(), "eve", ""))
		require.Greater(t, generation(), before)
		_, err := c.eve.Do(get("{board}ada"))
		require.ErrorIs(t, err, errDenied)
		c.eve = c.enrol("eve", members.Returning)
	}
}

func TestAnInvitationLapsesOrIsWithdrawn(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	first, err := c.admin.Invite(t.Context(), "ada", 0)
	require.NoError(t, err)
	_, err = c.admin.Reset(t.Context(), "ada", time.Minute)
	require.NoError(t, err)
	_, err = c.Accept(t.Context(), first.Link, sim.HostConfig{})
	require.ErrorIs(t, err, errNotFound)
	for _, records := range []int{3, 2} { // the entry and its grant stay
		page, err := c.admin.Records(t.Context(), client.Roster, txn.RecordGrant, "")
		require.NoError(t, err)
		require.Len(t, page.Entries, records)
		c.Run(2 * time.Minute)
	}
}

// reissue gives the owner a new card, and a new client.
func (c *club) reissue(edit func(*client.App)) {
	file := *c.owner.File
	edit(&file)
	file.Grant.Card = identity.Admit(c.Genesis.ID, c.Genesis.Admission, file.Grant.Card)
	c.owner = c.Connect(&file, sim.HostConfig{})
	c.admin = c.owner.Members()
}

func TestAfterARekeyAResetShutsTheLeakedFileOut(t *testing.T) {
	t.Parallel()
	c := spreadClub(t)
	leaked := c.owner
	c.reissue(func(file *client.App) {
		file.Sealing = append(slices.Clone(file.Sealing), client.SealingSecret{Generation: 2, Secret: c.NewSeed()})
	})
	c.ada = c.accept(c.admin.Reset(t.Context(), "ada", 0))
	require.Equal(t, "secret", string(c.must(c.ada.Do(get("{diary}monday"))).Value))
	c.must(c.ada.Do(put("{diary}monday", "new")))
	require.Equal(t, "new", string(c.must(c.owner.Do(get("{diary}monday"))).Value))
	_, err := leaked.Do(get("{diary}monday"))
	require.ErrorIs(t, err, client.ErrNewerSecret)
}

// poorClub has a quota of 1 MiB, in 8 arcs.
func poorClub(t *testing.T) *club {
	return spread(t, func(c *club) *club {
		c.reissue(func(file *client.App) { file.Grant.Card.QuotaBytes, file.Grant.Card.WholeRing = 1<<20, true })
		c.ada, c.bo, c.eve = c.enrol("ada"), c.enrol("bo"), c.enrol("eve")
		return c
	})
}

func TestMembersBorrowQuotaAndAFullAppCanStillRemoveOne(t *testing.T) {
	t.Parallel()
	c := poorClub(t)
	c.eve.Timeout = time.Minute
	stored := 0
	for size := 50_000; size > 0; {
		if _, err := c.eve.Do(put(fmt.Sprint("{board}", stored), strings.Repeat("x", size))); err == nil {
			stored += size
		} else {
			require.ErrorIs(t, err, errFull)
			size /= 6
		}
	}
	require.Greater(t, stored, 700_000)
	require.NoError(t, c.admin.Remove(t.Context(), "eve", ""))
}

func TestAPayerBorrowsForAPayeeWhoseArcIsFull(t *testing.T) {
	t.Parallel()
	c := poorClub(t)
	group := "near"
	for c.Arc(c.owner.Position(group)).Arc != c.Arc(c.accountOf(c.bo)).Arc {
		group += "+"
	}
	require.NotEqual(t, c.Arc(c.accountOf(c.eve)).Arc, c.Arc(c.accountOf(c.bo)).Arc)
	c.grant("ada", group, client.RightWrite)
	filler := c.rogue(c.ada.File)
	for size := 50_000; size > 0; {
		if filler.push(filler.own(c.draft(c.ada, appendTo(group, strings.Repeat("x", size)))))[0].Verdict == wire.VerdictFull {
			size /= 4
		}
	}
	payment := pay(c.bo, 1)
	payment.Value = []byte(strings.Repeat("x", 1000))
	c.must(c.eve.Do(payment))
}

func TestAMemberCannotHoardQuota(t *testing.T) {
	t.Parallel()
	c := poorClub(t)
	require.NoError(t, c.admin.Grant(t.Context(), "eve", members.Grant{Group: "den", Right: client.RightWrite, BudgetBytes: 150_000}))
	eve, drafted := c.rogue(c.eve.File), c.draft(c.owner, put("den", "x"), put("news", "x"))
	den, news := drafted.Ops[0].Name, drafted.Ops[1].Name
	lend := func(to wire.Name, n byte, edit func([]wire.Op)) bool {
		lender := wire.Name{Group: wire.ID{n, 1}}
		for c.Arc(lender.Position(drafted.App)).Arc == c.Arc(to.Position(drafted.App)).Arc {
			lender.Group[2]++
		}
		loan := eve.own(wire.Txn{App: drafted.App, Ops: txn.Lend(lender.Group, to.Group, 20_000), Acting: &wire.Acting{Last: lender.Group}})
		edit(loan.Ops)
		asked, _ := eve.submit(lender.Position(loan.App), eve.sign(loan))
		require.False(t, asked.Verdict.Yes(), "a lender waits for the borrower")
		result, _ := eve.submit(to.Position(loan.App), eve.sign(loan))
		return result.Verdict.Yes()
	}
	require.False(t, lend(den, 0, func(ops []wire.Op) { txn.WithMargin(ops) }))
	require.False(t, lend(news, 0, func([]wire.Op) {}))
	far := txn.Lend(wire.ID{1}, wire.ID{2}, 20_000)
	lender := far[1].Name.Position(drafted.App)
	require.NotEqual(t, c.Arc(c.owner.Position("den")).Arc, c.Arc(lender).Arc)
	unowed := eve.own(wire.Txn{App: drafted.App, Ops: txn.Sponsored(far, den.Group), Acting: &wire.Acting{Last: wire.ID{1}}})
	sponsored, yes := eve.submit(c.owner.Position("den"), eve.sign(unowed))
	repaid, _ := eve.submit(lender, eve.sign(unowed, yes))
	require.Equal(t, []wire.Verdict{wire.VerdictYes, wire.VerdictDenied}, []wire.Verdict{sponsored.Verdict, repaid.Verdict})
	loans := 0
	for n := range byte(30) {
		if lend(den, n, func([]wire.Op) {}) {
			loans++
		}
	}
	require.Equal(t, 4, loans, "the arc had 128 KiB, and may have her budget and 64 KiB")
}

func TestAnInvitationLastsByTheRingsTime(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.admin.Now = func() time.Time { return time.Unix(1, 0) }
	c.accept(c.admin.Invite(t.Context(), "ada", time.Minute))
	late, err := c.admin.Invite(t.Context(), "bo", time.Minute)
	require.NoError(t, err)
	c.Run(61 * time.Second)
	_, err = c.Accept(t.Context(), late.Link, sim.HostConfig{})
	require.ErrorIs(t, err, errNotFound)
}

func TestAPaymentsReceiptIsOfOneCurrency(t *testing.T) {
	t.Parallel()
	c := newClub(t, 1)
	reply, err := c.ada.Do(pay(c.bo, 5))
	require.NoError(t, err)
	file, err := reply.Receipt.MarshalJSON()
	require.NoError(t, err)
	verified, err := client.VerifyReceipt(sim.Scheme, c.bo.File, file)
	require.NoError(t, err)
	require.ErrorIs(t, verified.InCurrency("gold"), errInvalid)
	require.Contains(t, verified.String(), "not checked")
	require.NoError(t, verified.InCurrency(coin))
	require.Equal(t, coin, verified.Ops[0].Currency)
}

func TestAMemberWithAFastClockGetsARequestID(t *testing.T) {
	t.Parallel()
	c := newClub(t, 1)
	id := ""
	c.Connect(c.ada.File, sim.HostConfig{ClockOffset: 90 * time.Second}).Client.NewRequestID(c.ada.Timeout, func(drawn string, err error) {
		require.NoError(t, err)
		id = drawn
	})
	c.Run(c.ada.Timeout)
	require.NotEmpty(t, id)
}

func TestAMemberReadsAbsentKeysWhileTheAppDeletesOthers(t *testing.T) {
	t.Parallel()
	c := newClub(t, 4)
	var gets []client.Op
	for i := 0; len(gets) < 3; i++ {
		if group := fmt.Sprint("g", i); int(c.owner.Position(group)>>62) == len(gets) {
			c.grant("ada", group, client.RightRead)
			gets = append(gets, get("{"+group+"}never"))
		}
	}
	for i := range 600 {
		c.After(time.Duration(i)*time.Second/60, func() {
			key := fmt.Sprint("junk", i)
			c.owner.Go(client.Txn{Ops: []client.Op{put(key, "")}})
			c.After(time.Second, func() { c.owner.Go(client.Txn{Ops: []client.Op{{Kind: client.OpDelete, Key: key}}}) })
		})
	}
	c.Run(2 * time.Second)
	for range 3 {
		require.False(t, c.must(c.ada.Do(gets...)).Found)
	}
}

// A holder sees a write even if it is denied, and may be the member who was removed.
func TestNoWriteThatBeginsAfterARemovalIsSentUnderTheOldSecret(t *testing.T) {
	t.Parallel()
	c := spreadClub(t)
	laptop, noted := c.Connect(c.owner.File, sim.HostConfig{}), pay(c.eve, 1)
	noted.Value = []byte("private")
	c.must(c.ada.Do(noted))
	c.must(laptop.Do(put("{board}owner", "x")))
	require.NoError(t, c.admin.Remove(t.Context(), "eve", ""))
	sent := map[wire.ID][]txn.Generation{}
	c.Filter(func(_, _ *sim.Host, m wire.Message) bool {
		if submit, ok := m.(*wire.Submit); ok && submit.Entries[0].Step == wire.StepVote {
			for _, op := range submit.Entries[0].Signed.Txns[0].Ops {
				if len(op.Value) > 0 {
					sent[op.Name.Group] = append(sent[op.Name.Group], txn.BylineOf(op.Value).Generation)
				}
			}
		}
		return true
	})
	c.must(c.ada.Do(put("{board}ada", "x")))
	c.must(c.ada.Do(noted))
	c.must(laptop.Do(put("{board}owner", "x")))
	c.must(laptop.Do(put("den", "x")))
	require.Len(t, sent, 4)
	for _, generations := range sent {
		assert.Len(t, slices.Compact(generations), 1)
	}
}

func TestAnInvitationThatHasJustExpiredIsNotFound(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	invitation, err := c.admin.Invite(t.Context(), "ada", time.Second)
	require.NoError(t, err)
	c.Run(1200 * time.Millisecond)
	_, err = c.Accept(t.Context(), invitation.Link, sim.HostConfig{})
	require.ErrorIs(t, err, errNotFound)
}
