package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestARevocationThatARaisedThresholdOvertookCanBeMadeAgain(test *testing.T) {
	t := twoStewards(test)
	t.devices("phone", "tablet")
	keys, err := readKeys([]string{filepath.Join(t.dir, "phone.json")})
	require.NoError(t, err)
	bo, err := steward.Open(filepath.Join(t.dir, "bo"))
	require.NoError(t, err)
	draft, _, err := bo.DraftCheckpoint(t.Context(), steward.Access{}, steward.Changes{Revoke: keys, Clients: keys, KeepAnchors: true})
	require.NoError(t, err)
	t.run("checkpoint --council steward,bo --threshold 2 --steward steward")
	_, err = bo.SignCheckpoint(draft)
	require.NoError(t, err)
	_, err = bo.Publish(t.Context(), steward.Access{Patience: 2 * time.Second})
	require.ErrorContains(t, err, "the council has changed")

	again := fmt.Sprintf("with `ringcohort revoke %s`", keys[0])
	t.run("revoke tablet.json --steward bo --out his.json --timeout 2s")
	t.refused("sign his.json --steward steward", "draft it here instead, "+again)
	t.run("revoke tablet.json --steward steward --out hers.json")
	t.refused("sign hers.json --steward bo --timeout 1s", "draft it again, "+again)
	t.run("revoke %s --steward steward --out hers.json", keys[0])
	t.run("sign hers.json --steward bo --timeout 2s")
	t.shutOut("phone.json")
	t.shutOut("tablet.json")

	t.run("checkpoint --steward bo --out next.json")
	t.run("sign next.json --steward steward")
}

// Some arcs may have Bo's quota, and would go by it for as long as the rest lacked it.
func TestAQuotaThatARaisedThresholdOvertookMustBeSetAgain(test *testing.T) {
	t := twoStewards(test)
	app, err := jsonfile.Read[client.App](t.AppFile)
	require.NoError(t, err)
	id := app.Grant.Card.App
	_, end := t.drafts("bo", steward.Changes{Quotas: map[wire.ID]uint64{id: 50e6}, KeepAnchors: true})
	t.run("checkpoint --council steward,bo --threshold 2 --steward steward")
	require.ErrorContains(t, end(nil), "the council has changed")

	t.run("checkpoint --steward steward --out hers.json")
	t.refused("sign hers.json --steward bo --timeout 1s", fmt.Sprintf("draft it again, with `ringcohort quota %s SIZE`", id))
	t.run("quota %s 50MB --steward steward --out hers.json", id)
	t.run("sign hers.json --steward bo --timeout 2s")
	t.run("checkpoint --steward bo --out next.json")
	t.run("sign next.json --steward steward")
}

// An overtaken steward's drafts are refused, so telling him only to make another would go round in a circle.
func TestARefusalOfASecondSignatureNamesBothWaysOn(test *testing.T) {
	t := twoStewards(test)
	t.run("checkpoint --council steward,bo --threshold 2 --steward steward")
	t.run("checkpoint --steward bo --out his.json")
	t.devices("phone")
	t.run("revoke phone.json --steward steward --out hers.json")
	t.refused("sign hers.json --steward bo", "have its author draft it again")
	t.run("revoke phone.json --steward steward --out hers.json")
	t.run("sign hers.json --steward bo")
	t.shutOut("phone.json")
}

func TestAStewardAdmitsOnceTheRingHasGoneOnWithoutHerReplacement(test *testing.T) {
	const refusal = "in which that key or her own is revoked"
	t := govern(test, 4)
	t.council(t.Ring)
	t.run("keygen steward --out di")
	t.run("checkpoint --council bo,cy,di --threshold 2 --steward steward --out abandoned.json")
	t.refused("invite app choir --steward steward --out choir.json", refusal)

	t.run("checkpoint --steward bo --out routine.json")
	t.run("sign routine.json --steward cy")
	t.run("invite app choir --steward steward --out choir.json")
	t.writes("choir.json")

	t.refused("sign abandoned.json --steward bo", "does not follow checkpoint 101")
	t.refused(fmt.Sprint("invite app band --steward steward --out band.json --via 127.0.0.1:", freePorts(1)), refusal)
}

// Di completes Ada's replacement, and publishes it only after she has seen the ring go on without it.
func TestAReplacementThatIsPublishedLateVoidsNoSoundCard(test *testing.T) {
	if openbug.Fails(test, "R515", "the steward who signed the card has been revoked") {
		return
	}
	t := govern(test, 4)
	others := []string{"bo", "cy", "di"}
	for _, name := range others {
		t.run("keygen steward --out %s", name)
	}
	t.run("checkpoint --council steward,bo,cy,di --threshold 2 --steward steward")
	for _, name := range others {
		t.run("sign checkpoint.json --steward %s --via %s", name, t.Peers[1].Addr)
	}
	t.run("checkpoint --council bo,cy,di --threshold 2 --steward steward --out late.json")
	draft, err := jsonfile.Read[steward.Draft](filepath.Join(t.dir, "late.json"))
	require.NoError(t, err)
	di, err := steward.Open(filepath.Join(t.dir, "di"))
	require.NoError(t, err)
	_, err = di.SignCheckpoint(draft)
	require.NoError(t, err)

	t.run("checkpoint --steward bo --out routine.json")
	t.run("sign routine.json --steward cy")
	t.run("invite app choir --steward steward --out choir.json")
	t.writes("choir.json")

	_, err = di.Publish(t.Context(), steward.Access{})
	require.NoError(t, err)
	t.awaitCheckpoint(200)
	t.writes("app.json")
	t.run("get k --app choir.json --timeout 5s")
}

// Bo completes a recovery alone, and the ring hears first that it now takes two.
func TestARecoveryThatARaisedThresholdOvertookCanBeMadeAgain(test *testing.T) {
	t := seatBo(governFromLastSeat(test, 4))
	t.run("put k old --app app.json --timeout 30s")
	_, raise := t.drafts("steward", t.councilOf(2, "steward", "bo"))
	require.NoError(t, errors.Join(t.Stop(2), t.Stop(3)))
	bo, err := steward.Open(filepath.Join(t.dir, "bo"))
	require.NoError(t, err)
	_, err = bo.SignCheckpoint(t.draftRecovery(bo, true))
	require.NoError(t, errors.Join(err, raise(nil)))
	t.refused("recover * --accept-loss --steward bo --timeout 2s", "have another steward run the same command")

	t.devices("phone")
	t.run("revoke phone.json --steward steward --timeout 2s")
	t.try("sign checkpoint.json --steward bo --timeout 2s")
	t.awaitCheckpoint(201)
	t.run("recover * --steward steward --timeout 2s")
	require.Contains(t, t.run("recover order.json --steward bo --timeout 2s"), "every saved write is kept")
	t.run("sign checkpoint.json --steward steward --timeout 3s")
	require.Contains(t, t.run("get k --app app.json --timeout 30s"), "old")
	t.shutOut("phone.json")
}
