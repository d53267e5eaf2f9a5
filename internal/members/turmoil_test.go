package members_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/members"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Each payment has a note of its own, by which the histories show what became of it.
func TestPaymentsEndAsTheyAreReportedThroughResetsAndPowerCuts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, dice := spreadClub(t), rand.New(rand.NewPCG(seed, 0))
			names, phones := []string{"ada", "bo", "eve"}, []**simring.App{&c.ada, &c.bo, &c.eve}
			c.owner.Timeout = time.Minute
			var calls []*simring.Call
			for range 12 {
				eve := c.rogue(c.eve.File)
				eve.submit(c.accountOf(c.eve), eve.sign(eve.own(c.draft(c.eve, pay(c.bo, 1))))) // abandoned
				for range 10 {
					from := dice.IntN(3)
					payer, payment := *phones[from], pay(*phones[(from+1+dice.IntN(2))%3], 1+dice.Int64N(70))
					c.After(time.Duration(dice.IntN(3000))*time.Millisecond, func() {
						payment.Value = fmt.Append(nil, len(calls))
						calls = append(calls, payer.Go(client.Txn{Ops: []client.Op{payment}}))
					})
				}
				c.Run(time.Duration(dice.IntN(1000)) * time.Millisecond)
				switch who := dice.IntN(3); dice.IntN(3) {
				case 0:
					*phones[who] = c.accept(c.admin.Reset(t.Context(), names[who], 0))
				case 1:
					require.NoError(t, c.admin.Remove(t.Context(), names[who], ""))
					*phones[who] = c.enrol(names[who], members.Returning)
				default:
					for _, p := range c.Peers {
						p.PowerOff()
						p.Restart()
					}
				}
				c.Run(8 * time.Second)
			}
			c.Run(2 * time.Minute)
			c.books()
			entries := map[string]int{}
			for _, name := range names {
				history, err := c.admin.History(t.Context(), name, coin, client.MaxPageItems, 0)
				require.NoError(t, err)
				for _, entry := range history.Entries {
					require.False(t, entry.Unreadable)
					entries[entry.Note]++
				}
			}
			for i, call := range calls {
				allowed := []int{0}
				if _, err := call.Wait(); err == nil {
					allowed = []int{2}
				} else if errors.Is(err, &client.Error{Code: client.CodeOutcomeUnknown}) {
					allowed = []int{0, 2}
				}
				require.Contains(t, allowed, entries[fmt.Sprint(i)], "%v", call.Err)
			}
		})
	}
}

// An export begins with such a scan.
func TestAMemberCannotKeepTheOwnerFromScanning(t *testing.T) {
	t.Parallel()
	c := spreadClub(t)
	require.NotEqual(t, c.Arc(c.owner.Position("board")).Arc, c.Arc(c.accountOf(c.eve)).Arc)
	require.NoError(t, c.admin.Grant(t.Context(), "eve", members.Grant{Group: "board", Right: client.RightPost, BudgetBytes: 1000}))
	eve, payment, post := c.rogue(c.eve.File), c.draft(c.eve, pay(c.bo, 1)), c.draft(c.eve, put("{board}ada", "x"))
	payment.Ops = append(payment.Ops, post.Ops...)
	send := func(body wire.Txn, at ring.Position) {
		body = eve.own(body)
		body.Deadline = body.Born.Add(txn.MaxLife - time.Second)
		eve.courier.Submit(at, eve.sign(body), func(courier.Delivery) {}).Insists = true
	}
	for range 1500 { // after which the board's arc has no room to store a no for her
		send(post, c.owner.Position("board"))
		c.Run(5 * time.Millisecond)
	}
	send(payment, c.accountOf(c.eve))
	c.Run(time.Second)
	require.Less(t, c.timeToScan(), 15*time.Second)
}

func TestPaymentsAbandonedInTurnDoNotKeepTheOwnerFromASnapshot(t *testing.T) {
	t.Parallel()
	c := spreadClub(t)
	c.must(c.bo.Do(pay(c.eve, 100)))
	eve, payment := c.rogue(c.eve.File), c.draft(c.eve, pay(c.bo, 1))
	for i := range 200 {
		c.After(time.Duration(i)*300*time.Millisecond, func() {
			eve.courier.Submit(c.accountOf(c.eve), eve.sign(eve.own(payment)), func(courier.Delivery) {}).Insists = true
		})
	}
	c.Run(3 * time.Second)
	pin, began := client.Pin{Arc: ring.ArcAt(c.accountOf(c.eve), 3), ID: 1, Name: payment.Ops[0].Name}, c.Elapsed()
	await := func(begin func(done func(error))) {
		done := false
		begin(func(err error) {
			require.NoError(t, err)
			done = true
		})
		require.True(t, c.RunUntil(began+15*time.Second-c.Elapsed(), func() bool { return done }))
	}
	for _, phase := range []wire.PinPhase{wire.PinHeld, wire.PinReleased} {
		for pin.Phase != phase {
			await(func(done func(error)) {
				c.owner.Client.MovePin(pin, phase, 4000, c.owner.Timeout, func(moved client.Pin, err error) { pin = moved; done(err) })
			})
		}
	}
	await(func(done func(error)) {
		c.owner.Client.ScanPinned(client.Pins{pin}, client.ScanFrom(pin.Arc), 0, c.owner.Timeout, func(page client.Page, err error) {
			require.False(t, client.ScansWithin(page.Next, pin.Arc))
			done(err)
		})
	})
}

func (c *club) timeToScan() time.Duration {
	began := c.Elapsed()
	for cursor, more := "", true; more; more = cursor != "" {
		done := false
		c.owner.Client.Scan(cursor, 0, 10*time.Minute, func(page client.Page, err error) {
			require.NoError(c.t, err)
			cursor, done = page.Next, true
		})
		require.True(c.t, c.RunUntil(time.Hour, func() bool { return done }))
	}
	return c.Elapsed() - began
}

func TestAKeyThatAPosterMakesCanBeRemovedByItsName(t *testing.T) {
	t.Parallel()
	c := newClub(t, 1)
	c.must(c.eve.Go(client.OnRecords(client.Txn{Ops: []client.Op{put(".ringcohort/{board}", "x")}})).Wait())
	for _, key := range c.keysOf(c.owner, "board") {
		c.must(c.owner.Do(client.Op{Kind: client.OpDelete, Key: key}))
	}
}

// Whatever loans eve makes or has repaid, sponsored or not, an honest member can use the room afterwards.
func TestRandomLoansLeaveTheQuotaToTheOthers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, dice := poorClub(t), rand.New(rand.NewPCG(seed, 0))
			c.grant("eve", "den", client.RightWrite)
			eve, drafted := c.rogue(c.eve.File), c.draft(c.owner, put("den", "x"), put("board", "x"))
			groups := []wire.ID{drafted.Ops[0].Name.Group, drafted.Ops[1].Name.Group, c.draft(c.eve, pay(c.bo, 1)).Ops[0].Name.Group}
			for range 400 {
				own, other := groups[dice.IntN(3)], wire.ID{byte(dice.IntN(40))}
				ops := txn.Lend(other, own, 300+dice.Int64N(40_000))
				if dice.IntN(4) == 0 {
					ops = txn.Sponsored(txn.Lend(own, other, 1+dice.Int64N(5000)), groups[dice.IntN(3)])
				}
				eve.push(eve.own(wire.Txn{App: drafted.App, Ops: ops, Acting: &wire.Acting{Last: ops[0].Name.Group}}))
			}
			require.NoError(t, c.admin.Remove(t.Context(), "eve", ""))
			c.Run(2 * time.Minute)
			c.ada.Timeout = time.Minute
			for i := range 10 {
				_, err := c.ada.Do(put(fmt.Sprint("{board}", i), strings.Repeat("x", 50_000)))
				require.NoError(t, err, "with %d kB of 1 MiB used", 50*i)
			}
		})
	}
}
