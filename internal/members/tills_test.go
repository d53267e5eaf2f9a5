package members_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/members"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// till is a group, whose price is 2.
type till string

func (c *club) openTill(eggs int64, buyers ...string) till {
	group, err := c.admin.OpenTill(c.t.Context(), "shop", coin, 2)
	require.NoError(c.t, err)
	shop := till(group)
	c.must(c.owner.Do(client.Op{Kind: client.OpDelete, Key: shop.key("eggs")}, client.Op{Kind: client.OpAdd, Key: shop.key("eggs"), Amount: eggs}))
	for _, name := range buyers {
		c.grant(name, group, client.RightBuy)
	}
	return shop
}

func (s till) key(name string) string { return "{" + string(s) + "}" + name }

func (s till) take(eggs int64) client.Op {
	return client.Op{Kind: client.OpAdd, Key: s.key("eggs"), Amount: -eggs, Min: new(int64)}
}

func (s till) pay(amount int64) client.Op {
	address, _, _ := client.ParseAccount(string(s))
	return client.Op{Kind: client.OpPay, Currency: coin, To: address.String(), Amount: amount}
}

func (c *club) balanceOf(name string) int64 {
	account, err := c.admin.Balance(c.t.Context(), name, coin)
	require.NoError(c.t, err)
	return account.Balance
}

func TestFiftyMembersRaceForSlotsAndTwelveEggsWhilePeersAreKilled(t *testing.T) {
	t.Parallel()
	const buyers, slots, eggs = 50, 20, 12
	c, dice := newRing(t, 8), rand.New(rand.NewPCG(1, 0))
	shop := c.openTill(eggs)
	c.owner.Timeout = time.Minute
	type order struct {
		call        *simring.Call
		buyer, slot int
	}
	var phones []*simring.App
	var orders []order
	for i := range buyers {
		phones = append(phones, c.enrol(fmt.Sprint("m", i)))
		c.grant(fmt.Sprint("m", i), string(shop), client.RightBuy)
	}
	for round := range 6 {
		for i, phone := range phones {
			slot, request := -1, client.Txn{Ops: []client.Op{shop.take(1), shop.pay(2)}}
			if dice.IntN(4) > 0 {
				slot = dice.IntN(slots * (round + 1) / 6)
				key := shop.key(fmt.Sprint(slot))
				request = client.Txn{Checks: []client.Check{{Key: key, Exists: new(false)}}, Ops: []client.Op{put(key, "mine"), shop.pay(2)}}
			}
			request.Ops[1].Value = fmt.Append(nil, "round ", round)
			c.After(time.Duration(dice.IntN(300))*time.Millisecond, func() { orders = append(orders, order{phone.Go(request), i, slot}) })
		}
		c.Run(time.Duration(50+dice.IntN(250)) * time.Millisecond)
		for _, p := range [][]*simring.Peer{c.Peers, {c.Coordinator(c.owner.Position(string(shop)))}}[round%2] {
			p.PowerOff()
			p.Restart()
		}
		c.Run(15 * time.Second)
	}
	c.Run(2 * time.Minute)

	booked, unsure, sure := map[string]int64{}, make([]int64, buyers), make([]int64, buyers)
	for slot := range slots {
		booked[c.must(c.owner.Do(get(shop.key(fmt.Sprint(slot))))).Author]++
	}
	for _, o := range orders {
		_, err := o.call.Wait()
		switch {
		case err == nil && o.slot >= 0:
			require.Equal(t, addressOf(phones[o.buyer]).String(), c.must(c.owner.Do(get(shop.key(fmt.Sprint(o.slot))))).Author)
		case err == nil:
			sure[o.buyer]++
		case o.slot < 0 && errors.Is(err, &client.Error{Code: client.CodeOutcomeUnknown}):
			unsure[o.buyer]++
		}
	}
	var eaten int64
	for i, phone := range phones {
		own := -c.balanceOf(fmt.Sprint("m", i))/2 - booked[addressOf(phone).String()]
		require.True(t, sure[i] <= own && own <= sure[i]+unsure[i], "m%d paid for %d eggs", i, own)
		eaten += own
	}
	require.Equal(t, []int64{eggs, 0}, []int64{eaten, c.must(c.owner.Do(get(shop.key("eggs")))).Number})
	require.Less(t, booked[""], int64(slots/2))
	require.Equal(t, 2*(eggs+slots-booked[""]), c.balanceOf("shop"))
}

func TestABuyerTakesNothingThatItHasNotPaidFor(t *testing.T) {
	everyWay(t, func(t *testing.T, c *club) {
		shop := c.openTill(5, "ada", "eve")
		c.must(c.owner.Do(client.Op{Kind: client.OpDelete, Key: shop.key("hers")}, client.Op{Kind: client.OpDelete, Key: shop.key("brief")}))
		c.must(c.ada.Do(put(shop.key("hers"), "ada's"), shop.pay(2)))
		brief := put(shop.key("brief"), "eve's")
		brief.TTL = time.Second
		c.must(c.eve.Do(brief, shop.pay(2)))
		c.Run(time.Minute)
		slot, unbounded, overdrawn := put(shop.key("slot"), "eve's"), shop.take(6), shop.take(6)
		unbounded.Min, overdrawn.Min = nil, new(int64(-1))
		for what, ops := range map[string][]client.Op{
			"a free slot":              {slot},
			"a slot that then expires": {slot, {Kind: client.OpExpire, Key: slot.Key, TTL: time.Hour}},
			"her lapsed slot again":    {brief},
			"a free egg":               {shop.take(1)},
			"two for one":              {slot, shop.take(1), shop.pay(2)},
			"two draws for one":        {shop.take(1), shop.take(1), shop.pay(2)},
			"a part of the price":      {shop.take(2), shop.pay(3)},
			"too much":                 {shop.take(1), shop.pay(4)},
			"more than the stock":      {shop.take(6), shop.pay(12)},
			"more than her money":      {shop.take(1), shop.pay(2), shop.pay(200)},
		} {
			_, err := c.eve.Do(ops...)
			require.ErrorIs(t, err, errCheckFailed, what)
		}
		record := func(kind txn.RecordKind) client.Op { return get(client.Record{Kind: kind, Of: string(shop)}.Key()) }
		for what, ops := range map[string][]client.Op{
			"no floor":       {unbounded, shop.pay(12)},
			"a low floor":    {overdrawn, shop.pay(12)},
			"a refill":       {shop.take(-1), shop.take(2), shop.pay(2)},
			"the price":      {{Kind: client.OpAdd, Key: string(shop), Amount: -1, Min: new(int64)}, shop.pay(2)},
			"another's slot": {put(shop.key("hers"), "eve's"), shop.pay(2)},
			"its end":        {{Kind: client.OpDelete, Key: shop.key("hers")}},
			"the stock":      {{Kind: client.OpDelete, Key: shop.key("eggs")}},
			"a list":         {appendTo(shop.key("list"), "x"), shop.pay(2)},
			"the takings":    {record(txn.RecordFunds)},
			"the history":    {record(txn.RecordHistory)},
			"both":           {record(txn.RecordHistory), shop.take(1), shop.pay(2)},
		} {
			require.ErrorIs(t, onRecords(c.eve, nil, ops...), errDenied, what)
		}
		_, err := c.bo.Do(shop.take(1), shop.pay(2))
		require.ErrorIs(t, err, errDenied)

		// She pays an accomplice in the till's place.
		rogue, elsewhere := c.rogue(c.eve.File), c.draft(c.eve, pay(c.bo, 2))
		body := edited(c.draft(c.eve, shop.take(1), shop.pay(2)), func(t *wire.Txn) { t.Checks, t.Ops = elsewhere.Checks, append(t.Ops[:1], elsewhere.Ops...) })
		results := rogue.push(rogue.own(body))
		require.False(t, results[len(results)-1].Verdict.Yes() && results[0].Verdict.Yes())
		c.Run(2 * time.Minute)

		require.Equal(t, []int64{5, 4}, []int64{c.must(c.eve.Do(get(shop.key("eggs")))).Number, c.balanceOf("shop")})
		c.must(c.ada.Do(put(shop.key("hers"), "changed, at no cost")))
		for _, buyer := range []*simring.App{c.ada, c.eve} {
			refund := pay(buyer, 2)
			refund.From = shop.pay(0).To
			c.must(c.owner.Do(refund))
		}
	})
}

func TestATillOutlastsNewPricesAndSecretsAndClosesOnlyWithoutBuyers(t *testing.T) {
	t.Parallel()
	c := spreadClub(t)
	shop, ctx := c.openTill(5, "ada", "eve"), t.Context()
	noted := shop.pay(3)
	noted.Value = []byte("for Sunday")
	c.must(c.spareOf(c.ada).Do(shop.take(1), shop.pay(2)))
	_, err := c.admin.OpenTill(ctx, "shop", coin, 3)
	require.NoError(t, err)
	require.NoError(t, c.admin.Remove(ctx, "eve", string(shop)))
	_, err = c.ada.Do(shop.take(1), shop.pay(2))
	require.ErrorIs(t, err, errCheckFailed)
	c.must(c.ada.Do(put(shop.key("slot"), "ada's"), noted))
	require.Equal(t, "ada's", string(c.must(c.owner.Do(get(shop.key("slot")))).Value))

	c.grant("bo", string(shop), client.RightWrite)
	c.must(c.bo.Do(shop.take(-6), client.Op{Kind: client.OpDelete, Key: shop.key("slot")}))
	_, err = c.bo.Members().Balance(ctx, string(shop), coin)
	require.ErrorIs(t, err, errDenied)
	keeper := c.accept(c.admin.Reset(ctx, "shop", 0))
	require.Equal(t, "for Sunday", c.statement(keeper, time.Time{}, time.Time{}).Entries[1].Note)
	c.must(keeper.Do(pay(c.ada, 5)))

	_, err = c.admin.OpenTill(ctx, "ada", coin, 1)
	require.ErrorIs(t, err, errInvalid)
	for name, g := range map[string]members.Grant{
		"bo": {Group: client.AccountGroup(addressOf(c.ada), coin), Right: client.RightRead}, "shop": {Group: string(shop), Right: client.RightWrite},
		"ada": {Group: string(shop), Right: client.RightPost}, "eve": {Group: "board", Right: client.RightBuy},
	} {
		require.ErrorIs(t, c.admin.Grant(ctx, name, g), errInvalid, name)
	}
	require.ErrorIs(t, c.admin.CloseAccount(ctx, "shop", coin), errCheckFailed)
	for _, name := range []string{"ada", "bo"} {
		require.NoError(t, c.admin.Remove(ctx, name, string(shop)))
	}
	require.NoError(t, c.admin.CloseAccount(ctx, "shop", coin))
	c.openTill(1, "eve")
	c.must(c.eve.Do(shop.take(1), shop.pay(2)))
}

func TestATillThatARestoreLacksCanBeOpenedAgain(t *testing.T) {
	t.Parallel()
	c := newClub(t, 1)
	shop := c.openTill(1)
	_, err := c.admin.Restore(t.Context(), "shop", &members.Backup{}, true)
	require.NoError(t, err)
	for _, kind := range []txn.RecordKind{txn.RecordFunds, txn.RecordLimit, txn.RecordHistory} { // as the import does
		require.NoError(t, onRecords(c.owner, nil, client.Op{Kind: client.OpDelete, Key: client.Record{Kind: kind, Of: string(shop)}.Key()}))
	}
	require.Equal(t, shop, c.openTill(1, "ada"))
	c.must(c.ada.Do(shop.take(1), shop.pay(2)))
}
