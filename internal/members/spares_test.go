package members_test

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/members"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var ordinary = members.Role{
	Name:     "member",
	Grants:   []members.Grant{{Group: "board", Right: client.RightPost}, {Group: "news", Right: client.RightRead}},
	Accounts: []members.Account{{Currency: coin, CreditLimit: 100}},
}

func (c *club) spareOf(pass *simring.App) *simring.App {
	c.t.Helper()
	file, err := pass.Members().Spare(c.t.Context())
	require.NoError(c.t, err)
	return c.Connect(file, sim.HostConfig{})
}

// works has a pass read, post and pay, and leaves the books as they were.
func (c *club) works(pass *simring.App) {
	c.t.Helper()
	c.must(pass.Do(get("{news}today")))
	c.must(pass.Do(put("{board}by "+addressOf(pass).String(), "here")))
	c.must(pass.Do(pay(c.bo, 1)))
	c.must(c.bo.Do(pay(pass, 1)))
}

func (c *club) isShutOut(pass *simring.App) {
	c.t.Helper()
	for _, op := range []client.Op{get("{news}today"), put("{board}thief", "here"), pay(c.bo, 1)} {
		_, err := pass.Do(op)
		require.ErrorIs(c.t, err, errDenied, op.Kind)
	}
	_, err := pass.Members().Spare(c.t.Context())
	require.ErrorIs(c.t, err, errDenied)
	require.ErrorIs(c.t, pass.Members().TakeOver(c.t.Context()), errDenied)
}

// withOfficer makes eve one, and reserves some places.
func (c *club) withOfficer(places int) *club {
	c.grant("eve", members.Officers, client.RightWrite)
	names, err := c.admin.Reserve(c.t.Context(), ordinary, places, 0)
	require.NoError(c.t, err)
	require.Len(c.t, names, places)
	return c
}

func (c *club) listed(address wire.ShortID) members.Member {
	all, err := c.admin.Members(c.t.Context())
	require.NoError(c.t, err)
	return all[slices.IndexFunc(all, func(m members.Member) bool { return m.Address == address.String() })]
}

func listing(group string, member *simring.App, list txn.Passes) client.Op {
	value, _ := json.Marshal(list)
	return client.Op{Kind: client.OpPut, Key: client.Record{Kind: txn.RecordPasses, Of: group, Member: addressOf(member)}.Key(), Value: value}
}

func ownOf(pass *simring.App) wire.ID { return pass.File.Grant.Acting().Own }

func issuedTo(pass *simring.App) wire.ShortID { return pass.File.Grant.Acting().Pass }

func onRecords(by *simring.App, checks []client.Check, ops ...client.Op) error {
	_, err := by.Go(client.OnRecords(client.Txn{Checks: checks, Ops: ops})).Wait()
	return err
}

func TestWithTheOwnerAwayAMemberJoinsLosesHerPhoneAndPaysFromHerTablet(t *testing.T) {
	t.Parallel()
	c := spreadClub(t).withOfficer(2)
	c.owner.Kill()
	officer := c.eve.Members()
	invitation, err := officer.Admit(t.Context(), "member", "cy")
	require.NoError(t, err)
	again, err := officer.Admit(t.Context(), "member", "cy")
	require.NoError(t, err)
	require.Equal(t, invitation, again)
	phone := c.accept(invitation, nil)
	paper, tablet := c.spareOf(phone), c.spareOf(phone)
	for _, pass := range []*simring.App{phone, tablet, paper} {
		c.works(pass)
	}

	thiefs := c.spareOf(phone)
	require.NoError(t, thiefs.Members().TakeOver(t.Context()))
	c.works(tablet)
	require.NoError(t, tablet.Members().TakeOver(t.Context()))
	c.isShutOut(phone)
	c.isShutOut(thiefs)
	c.works(tablet)
	require.NoError(t, paper.Members().TakeOver(t.Context()))
	c.isShutOut(tablet)
	c.works(c.spareOf(paper))

	di := c.accept(officer.Admit(t.Context(), "member", "di"))
	require.NotEqual(t, addressOf(phone), addressOf(di))
	_, err = officer.Admit(t.Context(), "member", "ed")
	require.ErrorIs(t, err, errNotFound)
	_, err = c.ada.Members().Admit(t.Context(), "member", "ed")
	require.ErrorIs(t, err, errDenied)

	c.owner = c.Connect(c.owner.File, sim.HostConfig{})
	c.admin = c.owner.Members()
	cy := c.listed(addressOf(phone))
	require.Equal(t, []any{"cy", addressOf(c.eve).String(), true, false}, []any{cy.KnownAs, cy.AdmittedBy, cy.Struck, cy.Waiting})
	c.grant(cy.Name, "diary", client.RightRead)
	c.must(paper.Do(get("{diary}monday")))
	_, err = phone.Do(get("{diary}monday"))
	require.ErrorIs(t, err, errDenied)
	renewed := c.accept(c.admin.Reset(t.Context(), cy.Name, 0))
	c.isShutOut(paper)
	c.works(renewed)
	cy = c.listed(addressOf(phone))
	require.Equal(t, []any{"cy", false}, []any{cy.KnownAs, cy.Struck})
}

func TestAPassCannotShutOutItsSeniorOrChangeAnothersList(t *testing.T) {
	everyWay(t, func(t *testing.T, c *club) {
		defer c.unchanged()()
		phone := c.accept(c.admin.Reset(t.Context(), "eve", 0))
		tablet, issued := c.spareOf(phone), issuedTo(phone)
		c.eve = tablet
		for _, group := range []string{client.Roster, "board", client.AccountGroup(addressOf(phone), coin)} {
			for what, op := range map[string]client.Op{
				"alone":          listing(group, phone, txn.Passes{Issued: issued, Own: []wire.ID{{}}}),
				"first":          listing(group, phone, txn.Passes{Issued: issued, Own: []wire.ID{{}, ownOf(tablet)}}),
				"empty":          listing(group, phone, txn.Passes{Issued: issued}),
				"void":           listing(group, phone, txn.Passes{Issued: issued + 1, Own: []wire.ID{ownOf(tablet)}}),
				"too long":       listing(group, phone, txn.Passes{Issued: issued, Own: slices.Repeat([]wire.ID{ownOf(tablet)}, txn.MaxPasses+1)}),
				"another's":      listing(group, c.ada, txn.Passes{Issued: issued, Own: []wire.ID{ownOf(tablet)}}),
				"deleted":        {Kind: client.OpDelete, Key: listing(group, phone, txn.Passes{}).Key},
				"left to expire": {Kind: client.OpPut, Key: listing(group, phone, txn.Passes{}).Key, TTL: time.Second, Value: listing(group, phone, txn.Passes{Issued: issued, Own: []wire.ID{ownOf(tablet)}}).Value},
			} {
				require.ErrorIs(t, onRecords(phone, nil, op), errDenied, what)
			}
		}
		require.ErrorIs(t, onRecords(phone, nil, listing("diary", phone, txn.Passes{Issued: issued, Own: []wire.ID{{}}})), errDenied)
		require.ErrorIs(t, phone.Members().Suspend(t.Context(), addressOf(c.ada).String()), errDenied)
		asOfficer := []client.Check{{Key: client.Record{Kind: txn.RecordPasses, Of: client.Roster}.Key(), Version: new(uint64)}}
		for _, group := range []string{client.Roster, "board", "diary"} {
			require.ErrorIs(t, onRecords(phone, asOfficer, listing(group, c.ada, txn.Passes{Issued: issuedTo(c.ada)})), errDenied)
		}
		c.must(c.ada.Do(get("{diary}monday")))

		unlisted := c.Connect(client.NextPass(phone.File, c.Genesis.Scheme, c.NewSeed()), sim.HostConfig{})
		c.isShutOut(unlisted)
		posing := c.rogue(unlisted.File)
		body := c.draft(tablet, pay(c.bo, 1))
		posing.isDenied("a listed pass's name", body)
		for _, kind := range []txn.RecordKind{txn.RecordGrant, txn.RecordPasses} {
			for holder, results := range map[*simring.App]int{tablet: 1, c.ada: 0} {
				op := wire.Op{Kind: wire.OpGet, Name: txn.RecordName(txn.Roster, kind, addressOf(holder))}
				require.Len(t, c.rogue(tablet.File).ask(tablet.File.Grant.Acting(), op), results)
			}
		}
		c.must(tablet.Do(get("{news}today")))
	})
}

func TestAMemberCannotSignACardForAnotherMemberOrForADevice(t *testing.T) {
	t.Parallel()
	c := newClub(t, 1)
	trust := c.rogue(c.eve.File).trust
	require.NoError(t, trust.CheckGrant(&client.NextPass(c.eve.File, c.Genesis.Scheme, c.NewSeed()).Grant, 0))
	for _, member := range []wire.ShortID{0, addressOf(c.ada)} {
		posing := *c.eve.File
		posing.Grant.Device = new(*posing.Grant.Device)
		posing.Grant.Device.Member = member
		require.Error(t, trust.CheckGrant(&client.NextPass(&posing, c.Genesis.Scheme, c.NewSeed()).Grant, 0))
	}
	stolen := *c.ada.File
	stolen.Signing = c.eve.File.Signing
	require.Error(t, trust.CheckGrant(&client.NextPass(&stolen, c.Genesis.Scheme, c.NewSeed()).Grant, 0))
}

func TestAThiefWhoUsesUpTheBudgetCannotHoldUpATakeOver(t *testing.T) {
	t.Parallel()
	c := newClub(t, 1)
	tablet := c.spareOf(c.eve)
	churn := listing(client.Roster, c.eve, txn.Passes{Issued: issuedTo(c.eve), Own: []wire.ID{ownOf(tablet), {}}})
	thief := c.rogue(c.eve.File)
	body := c.draft(c.eve, churn)
	for full := 0; full < 400; {
		latest := edited(thief.own(body), func(t *wire.Txn) { t.Deadline = t.Born.Add(txn.MaxLife) })
		if result, _ := thief.submit(txn.Positions(&body)[0], thief.sign(latest)); !result.Verdict.Yes() {
			full++
		}
	}
	require.NoError(t, tablet.Members().TakeOver(t.Context()))
	c.isShutOut(c.eve)
}

func TestAnOfficerCanSuspendAMemberButNotSpendForItOrRaiseARight(t *testing.T) {
	everyWay(t, func(t *testing.T, c *club) {
		defer c.unchanged()()
		c.grant("eve", members.Officers, client.RightWrite)
		phone := c.accept(c.admin.Reset(t.Context(), "ada", 0))
		tablet, issued := c.spareOf(phone), issuedTo(phone)
		asOfficer := []client.Check{{Key: client.Record{Kind: txn.RecordPasses, Of: client.Roster}.Key(), Version: new(uint64)}}
		for _, group := range []string{client.Roster, "diary", client.AccountGroup(addressOf(phone), coin)} {
			grant, _ := json.Marshal(client.GrantRecord{Right: client.RightWrite, Pass: issuedTo(c.eve), BudgetBytes: 1 << 20})
			for what, op := range map[string]client.Op{
				"her own pass": listing(group, phone, txn.Passes{Issued: issued, Own: []wire.ID{{1}}}),
				"the phone":    listing(group, phone, txn.Passes{Issued: issued, Own: []wire.ID{{}}}),
				"a void list":  listing(group, phone, txn.Passes{Issued: issued + 1}),
				"a grant":      {Kind: client.OpPut, Key: client.Record{Kind: txn.RecordGrant, Of: group, Member: addressOf(c.eve)}.Key(), Value: grant},
			} {
				require.ErrorIs(t, onRecords(c.eve, asOfficer, op), errDenied, what)
			}
		}
		require.ErrorIs(t, onRecords(c.eve, asOfficer, listing("den", phone, txn.Passes{Issued: issued})), errDenied, "where it has no grant")
		_, err := c.eve.Members().Reserve(t.Context(), ordinary, 1, 0)
		require.ErrorIs(t, err, errDenied)
		c.must(tablet.Do(get("{diary}monday")))

		require.NoError(t, c.eve.Members().Suspend(t.Context(), addressOf(phone).String()))
		c.isShutOut(phone)
		c.isShutOut(tablet)
		c.grant("ada", "news", client.RightRead)
		c.isShutOut(phone)
		require.True(t, c.listed(addressOf(phone)).Suspended)

		require.NoError(t, c.admin.Remove(t.Context(), "eve", members.Officers))
		require.ErrorIs(t, onRecords(c.eve, asOfficer, listing("board", c.bo, txn.Passes{Issued: issuedTo(c.bo)})), errDenied)
		c.must(c.bo.Do(get("{board}list")))
	})
}

// copied is the pass in an invitation, as an officer who is also a holder can read it.
func (c *club) copied(invitation members.Invitation) *simring.App {
	guest, err := client.ParseLink(invitation.Link)
	require.NoError(c.t, err)
	name := txn.RecordName(txn.Roster, txn.RecordGrant, guest.Grant.Acting().Member)
	require.Empty(c.t, c.rogue(c.eve.File).ask(c.eve.File.Grant.Acting(), wire.Op{Kind: wire.OpGet, Name: name}), "voters show an officer no invitation")
	file, err := c.Connect(guest, sim.HostConfig{}).Members().Join(c.t.Context())
	require.NoError(c.t, err)
	require.True(c.t, file.Unclaimed)
	return c.Connect(client.OnRingOf(file, guest), sim.HostConfig{})
}

func TestAnOfficerWhoHasCopiedAReservedPassLosesItOrIsNoticed(t *testing.T) {
	t.Parallel()
	c := spreadClub(t).withOfficer(2)
	admit := func(name string) *simring.App {
		invitation, err := c.eve.Members().Admit(t.Context(), "member", name)
		require.NoError(t, err)
		return c.copied(invitation)
	}
	issued := admit("cy")
	cy, err := issued.Claim(t.Context(), "her secret")
	require.NoError(t, err)
	c.isShutOut(issued)
	c.works(cy)
	again, err := issued.Claim(t.Context(), "her secret")
	require.NoError(t, err)
	require.Equal(t, cy.File.Signing, again.File.Signing)
	_, err = issued.Claim(t.Context(), "the officer's guess")
	require.ErrorIs(t, err, errNotFound)

	issued = admit("di")
	planted := txn.Passes{Issued: issuedTo(issued), Own: []wire.ID{{1}, {}}}
	require.NoError(t, onRecords(issued, nil, listing(client.AccountGroup(addressOf(issued), coin), issued, planted)))
	_, err = issued.Claim(t.Context(), "her secret")
	require.ErrorIs(t, err, errNotFound)
}

func TestAnOfficersEndVoidsTheInvitationsThatSheCouldRead(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(c *club, name string) error{
		"removed":   func(c *club, name string) error { return c.admin.Remove(c.t.Context(), name, "") },
		"dismissed": func(c *club, name string) error { return c.admin.Remove(c.t.Context(), name, members.Officers) },
		"reset": func(c *club, name string) error {
			_, err := c.admin.Reset(c.t.Context(), name, 0)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClub(t, 1).withOfficer(4)
			cy, di := c.accept(c.eve.Members().Admit(t.Context(), "member", "cy")), c.accept(c.eve.Members().Admit(t.Context(), "member", "di"))
			officer := c.listed(addressOf(cy)).Name
			c.grant(officer, members.Officers, client.RightWrite)
			kept, err := cy.Members().Admit(t.Context(), "member", "herself")
			require.NoError(t, err)
			address, _ := client.ParseAddress(kept.Address)
			require.ErrorIs(t, c.admin.Grant(t.Context(), c.listed(address).Name, members.Grant{Group: members.Officers, Right: client.RightWrite}), errInvalid)

			require.NoError(t, end(c, officer))
			_, err = c.Accept(t.Context(), kept.Link, sim.HostConfig{})
			require.ErrorIs(t, err, errNotFound)
			_, err = c.eve.Members().Admit(t.Context(), "member", "ed")
			require.ErrorIs(t, err, errNotFound)
			c.works(di)
			c.works(c.accept(c.withOfficer(1).eve.Members().Admit(t.Context(), "member", "ed")))
		})
	}
}

func TestAGrantThatRacesATakeOverNeverServesTheLostPhone(t *testing.T) {
	t.Parallel()
	for step := range 6 {
		c := spreadClub(t)
		tablet, owner, calls := c.spareOf(c.eve), c.owner.Members(), 0
		do := owner.Do
		owner.Do = func(ctx context.Context, request client.Txn) (client.Reply, error) {
			if calls++; calls == step+1 {
				require.NoError(t, tablet.Members().TakeOver(ctx))
			}
			return do(ctx, request)
		}
		require.NoError(t, owner.Grant(t.Context(), "eve", members.Grant{Group: "diary", Right: client.RightRead}))
		if calls <= step {
			require.NoError(t, tablet.Members().TakeOver(t.Context()))
		}
		c.must(tablet.Do(get("{diary}monday")))
		_, err := c.eve.Do(get("{diary}monday"))
		require.ErrorIs(t, err, errDenied)
	}
}

func TestSparesKeepWorkingWhenAGroupsSecretsChange(t *testing.T) {
	t.Parallel()
	c := spreadClub(t)
	tablet := c.spareOf(c.ada)
	require.NoError(t, tablet.Members().TakeOver(t.Context()))
	require.NoError(t, c.admin.Remove(t.Context(), "eve", ""))
	c.works(tablet)
	c.isShutOut(c.ada)
	require.NoError(t, c.admin.Remove(t.Context(), "ada", "news"))
	c.grant("ada", "news", client.RightRead)
	c.works(tablet)
	c.isShutOut(c.ada)
	history, err := c.bo.Members().History(t.Context(), "", coin, 2, 0)
	require.NoError(t, err)
	require.Equal(t, wire.ShortIDOf(tablet.File.Grant.Device.Key[:]).String(), history.Entries[0].Pass)
}

func TestTheOwnersRewriteCanKeepItsAuthor(t *testing.T) {
	t.Parallel()
	c := newClub(t, 1)
	rewrite := put("{board}ada", "hers, in a new form")
	rewrite.Author = c.must(c.owner.Do(get("{board}ada"))).Author
	c.must(c.owner.Do(rewrite))
	require.Equal(t, addressOf(c.ada).String(), c.must(c.bo.Do(get("{board}ada"))).Author)
	_, err := c.bo.Do(rewrite)
	require.ErrorIs(t, err, errDenied)
	c.must(c.ada.Do(put("{board}ada", "hers again")))
	rewrite.Author = "ada"
	_, err = c.owner.Do(rewrite)
	require.ErrorIs(t, err, errInvalid)
}

func TestNeitherTheAppsDevicesNorItsMembersCanOpenAReservedInvitation(t *testing.T) {
	t.Parallel()
	c := newClub(t, 1).withOfficer(1)
	backup, err := c.owner.File.BackupDevice(c.Genesis.Scheme, time.Time{})
	require.NoError(t, err)
	device := c.Connect(&backup, sim.HostConfig{})
	require.NotContains(t, string(c.must(device.Do(get("{" + members.Officers + "}places/member"))).Items[0].Value), "invitation")

	// The device lends a member all that it can read.
	both := device.Members()
	both.File = c.ada.File
	do := both.Do
	both.Do = func(ctx context.Context, request client.Txn) (client.Reply, error) {
		request.Ops[0].Key = "{" + members.Officers + "}keys/" + addressOf(c.eve).String()
		return do(ctx, request)
	}
	_, err = both.Admit(t.Context(), "member", "cy")
	require.ErrorContains(t, err, "cannot open the invitations")
	c.works(c.accept(c.eve.Members().Admit(t.Context(), "member", "cy")))
}

func TestAFullAppsMemberCanStillMakeASpareAndTakeOver(t *testing.T) {
	t.Parallel()
	c := poorClub(t)
	c.eve.Timeout = time.Minute
	for stored, size := 0, 50_000; size > 0; stored++ {
		if _, err := c.eve.Do(put(fmt.Sprint("{board}", stored), strings.Repeat("x", size))); err != nil {
			require.ErrorIs(t, err, errFull)
			size /= 6
		}
	}
	tablet := c.spareOf(c.eve)
	require.NoError(t, tablet.Members().TakeOver(t.Context()))
	c.must(tablet.Do(get("{board}0")))
	c.isShutOut(c.eve)
}

func TestAClaimThatIsCutShortCanBeRunAgain(t *testing.T) {
	t.Parallel()
	const groups = 4 // the roster, and those of the role
	c := spreadClub(t).withOfficer(groups)
	for step := range groups {
		invitation, err := c.eve.Members().Admit(t.Context(), "member", fmt.Sprint("cy", step))
		require.NoError(t, err)
		issued := c.copied(invitation)
		var turn sync.Mutex
		writes := 0
		inTurn := func(app *members.App) *members.App {
			do := app.Do
			app.Do = func(ctx context.Context, request client.Txn) (client.Reply, error) {
				turn.Lock()
				defer turn.Unlock()
				if request.Writes() {
					if writes++; writes > step {
						return client.Reply{}, client.Errorf(client.CodeUnavailable, "no signal")
					}
				}
				return do(ctx, request)
			}
			return app
		}
		_, err = inTurn(issued.Members()).Claim(t.Context(), "her secret", func(file *client.App) (*members.App, error) {
			return inTurn(c.Connect(file, sim.HostConfig{}).Members()), nil
		})
		require.ErrorIs(t, err, &client.Error{Code: client.CodeOutcomeUnknown})
		claimed, err := issued.Claim(t.Context(), "her secret")
		require.NoError(t, err)
		c.works(claimed)
		c.isShutOut(issued)
	}
}

func TestARestoreBringsBackATakeOverThatTheRingHasLost(t *testing.T) {
	t.Parallel()
	c := spreadClub(t)
	tablet := c.spareOf(c.eve)
	require.NoError(t, tablet.Members().TakeOver(t.Context()))
	read := func(key string) []byte {
		return c.must(c.owner.Go(client.OnRecords(client.Txn{Ops: []client.Op{get(key)}})).Wait()).Value
	}
	groups := []string{"board", "news", "den", client.AccountGroup(addressOf(tablet), coin)}
	saved := &members.Backup{
		Entries: map[string][]byte{"eve": read(client.Record{Kind: txn.RecordMember, Of: "eve"}.Key())},
		Groups:  map[wire.ShortID][]string{addressOf(tablet): groups},
		Passes:  map[wire.ShortID][]byte{addressOf(tablet): read(listing(client.Roster, tablet, txn.Passes{}).Key)},
	}
	for _, group := range append(groups[1:], client.Roster) {
		require.NoError(t, onRecords(c.owner, nil, client.Op{Kind: client.OpDelete, Key: listing(group, tablet, txn.Passes{}).Key}))
	}
	c.must(c.eve.Do(get("{news}today")))
	_, err := c.admin.Restore(t.Context(), "eve", saved, true)
	require.NoError(t, err)
	c.isShutOut(c.eve)
	c.works(tablet)
}

// interrupted runs something else just before a client's nth request.
func interrupted(by *simring.App, n int, other func()) (app *members.App, happened func() bool) {
	var turn sync.Mutex
	app = by.Members()
	do := app.Do
	app.Do = func(ctx context.Context, request client.Txn) (client.Reply, error) {
		turn.Lock()
		defer turn.Unlock()
		if n--; n == -1 {
			other()
		}
		return do(ctx, request)
	}
	return app, func() bool { return n < 0 }
}

func TestASpareThatRacesATakeOverBringsNoPassBack(t *testing.T) {
	t.Parallel()
	c := newClub(t, 1)
	for step, more := 0, true; more; step++ {
		for _, spareIsOuter := range []bool{true, false} {
			phone := c.accept(c.admin.Reset(t.Context(), "ada", 0))
			paper, tablet := c.spareOf(phone), c.spareOf(phone)
			var made *client.App
			spare := func(app *members.App) (err error) {
				made, err = app.Spare(t.Context())
				return err
			}
			var happened func() bool
			var outer *members.App
			if spareIsOuter {
				outer, happened = interrupted(paper, step, func() { assert.NoError(t, tablet.Members().TakeOver(t.Context())) })
				require.NoError(t, spare(outer))
				more = happened()
			} else {
				outer, happened = interrupted(tablet, step, func() { assert.NoError(t, spare(paper.Members())) })
				require.NoError(t, outer.TakeOver(t.Context()))
			}
			if happened() {
				c.isShutOut(phone)
				c.works(tablet)
				c.works(c.Connect(made, sim.HostConfig{}))
			}
		}
	}
}

func TestSparesThatAGroupRefusesUseUpNoPlaces(t *testing.T) {
	t.Parallel()
	c := newClub(t, 1)
	phone, news := c.ada.Members(), c.draft(c.owner, put("{news}today", "")).Ops[0].Name.Group.String()
	do := phone.Do
	phone.Do = func(ctx context.Context, request client.Txn) (client.Reply, error) {
		if request.Writes() && strings.HasSuffix(request.Ops[0].Key, news) {
			return client.Reply{}, client.Errorf(client.CodeFull, "the budget is full")
		}
		return do(ctx, request)
	}
	for range txn.MaxPasses + 1 {
		_, err := phone.Spare(t.Context())
		require.ErrorContains(t, err, "full")
	}
	var last *simring.App
	for range txn.MaxPasses - 1 {
		last = c.spareOf(c.ada)
	}
	_, err := c.ada.Members().Spare(t.Context())
	require.ErrorIs(t, err, errInvalid)
	c.works(last)
}

func TestARestoreThatEndsAnOfficeVoidsHerInvitations(t *testing.T) {
	t.Parallel()
	c := newClub(t, 1)
	before := c.must(c.owner.Go(client.OnRecords(client.Txn{Ops: []client.Op{get(client.Record{Kind: txn.RecordMember, Of: "eve"}.Key())}})).Wait())
	kept, err := c.withOfficer(1).eve.Members().Admit(t.Context(), "member", "herself")
	require.NoError(t, err)
	_, err = c.admin.Restore(t.Context(), "eve", &members.Backup{Entries: map[string][]byte{"eve": before.Value}}, true)
	require.NoError(t, err)
	_, err = c.Accept(t.Context(), kept.Link, sim.HostConfig{})
	require.ErrorIs(t, err, errNotFound)
}
