package client

import (
	"encoding/json"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestOnlyItsLinkOpensAnInvitation(t *testing.T) {
	owner := NewAppKeys(rand.NewChaCha8([32]byte{}), "club")
	owner.Members, owner.Charters = true, []wire.SignedCharter{{}}
	guest := NewGuest(&owner, nil, identity.Seed{1}, 5)
	record, err := json.Marshal(GrantRecord{Right: RightTake, Pass: guest.Grant.Acting().Pass, Invitation: []byte("the pass"), Seal: guest.Sealing[0].Secret})
	require.NoError(t, err)
	stored, err := newKeyring(&owner).sealGrant(rand.New(rand.NewPCG(1, 2)), txn.Roster, 5, record)
	require.NoError(t, err)

	opened, err := newKeyring(guest).openGrant(txn.Roster, txn.ParseRights(stored).Sealed)
	require.NoError(t, err)
	require.Equal(t, "the pass", string(opened))

	derived := NewPass(&owner, nil, identity.Seed{1}, 5, 0) // its secret follows from those that every device has
	_, err = newKeyring(derived).openGrant(txn.Roster, txn.ParseRights(stored).Sealed)
	require.ErrorIs(t, err, ErrUnreadable)
	_, err = ParseLink(LinkOf(*derived))
	require.ErrorContains(t, err, "reset the member")
}
