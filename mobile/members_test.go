package mobile_test

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/mobile"
)

func TestPhonesJoinAndPayEachOther(t *testing.T) {
	open := func(file string, err error) *mobile.Client {
		require.NoError(t, err)
		phone, err := mobile.Open(file, "")
		require.NoError(t, err)
		t.Cleanup(func() { phone.Close() })
		return phone
	}
	file, err := os.ReadFile(peertest.Start(t, peertest.Config{}).OwnerFile(t))
	owner := open(string(file), err)
	join := func(name string) *mobile.Client {
		var invited struct{ Invitation string }
		answer, err := owner.CallMembers("invite", fmt.Sprintf(`{"name": %q}`, name))
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal([]byte(answer), &invited))
		_, err = owner.CallMembers("open_account", fmt.Sprintf(`{"name": %q, "currency": "hours", "credit_limit": 5}`, name))
		require.NoError(t, err)
		_, err = mobile.Join(invited.Invitation[:len(invited.Invitation)-9])
		require.ErrorContains(t, err, "invalid: ")
		return open(mobile.Join(invited.Invitation))
	}
	ada, bo := join("ada"), join("bo")
	for range 2 {
		require.NoError(t, ada.Pay(bo.Address(), 3, "hours", "lawn", "first"))
	}
	require.ErrorContains(t, ada.Pay(bo.Address(), 3, "hours", "", ""), "check_failed: ")
	balance, err := bo.Balance("hours")
	require.NoError(t, err)
	require.EqualValues(t, 3, balance)
	history, err := bo.CallMembers("history", `{"currency": "hours"}`)
	require.NoError(t, err)
	require.Contains(t, history, "lawn")

	heard := make(calls, 8)
	watch, err := bo.WatchAccount("hours", "", heard)
	require.NoError(t, err)
	defer watch.Stop()
	require.Contains(t, <-heard, `"balance":3,"credit_limit":5,"entries":[]`)
	reply, err := ada.Transact(fmt.Sprintf(`{"ops": [{"op": "pay", "currency": "hours", "to": %q, "amount": 1}], "receipt": true}`, bo.Address()), "")
	require.NoError(t, err)
	require.Contains(t, reply, "receipt_format")
	require.Regexp(t, `"balance":4,.*"amount":1,`, <-heard)
	statement, err := bo.CallMembers("statement", `{"currency": "hours", "from": "2020-01-01"}`)
	require.NoError(t, err)
	require.Contains(t, statement, `"opening":0,"closing":4`)
}

func TestPhonesRunAClubWithoutItsOwner(t *testing.T) {
	open := func(file string, err error) *mobile.Client {
		require.NoError(t, err)
		phone, err := mobile.OpenWithTimeout(file, "", 60_000)
		require.NoError(t, err)
		t.Cleanup(func() { phone.Close() })
		return phone
	}
	call := func(phone *mobile.Client, name, arguments string, values ...any) (answer struct{ Invitation, Group, File string }) {
		text, err := phone.CallMembers(name, fmt.Sprintf(arguments, values...))
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal([]byte(text), &answer))
		return answer
	}
	file, err := os.ReadFile(peertest.Start(t, peertest.Config{}).OwnerFile(t))
	owner := open(string(file), err)
	officer := open(mobile.Join(call(owner, "invite", `{"name": "olga"}`).Invitation))
	call(owner, "grant", `{"name": "olga", "group": "ringcohort:officers", "right": "write"}`)
	till := call(owner, "open_till", `{"name": "eggs", "currency": "pence", "price": 2}`).Group
	call(owner, "reserve", `{"role": "buyer", "count": 1, "grants": [{"group": %q, "right": "buy"}], "accounts": [{"currency": "pence", "credit_limit": 99}]}`, till)
	_, err = owner.Transact(fmt.Sprintf(`{"ops": [{"op": "add", "key": "{%s}stock", "amount": 12}]}`, till), "")
	require.NoError(t, err)
	require.NoError(t, owner.Close())

	lost := open(mobile.Join(call(officer, "admit", `{"role": "buyer", "name": "Cy"}`).Invitation))
	tablet := open(call(lost, "spare", `{}`).File, nil)
	call(tablet, "take_over", `{}`)
	buy := func(phone *mobile.Client, eggs, pence int) (string, error) {
		return phone.Transact(fmt.Sprintf(`{"ops": [{"op": "add", "key": "{%[1]s}stock", "amount": -%[2]d, "min": 0},
			{"op": "pay", "to": %[1]q, "currency": "pence", "amount": %[3]d}], "receipt": true}`, till, eggs, pence), "")
	}
	_, err = buy(lost, 1, 2)
	require.ErrorContains(t, err, "denied: ")
	reply, err := buy(tablet, 7, 14)
	require.NoError(t, err)
	require.Contains(t, reply, "receipt_format")
	for eggs, pence := range map[int]int{6: 12, 5: 9} {
		_, err = buy(tablet, eggs, pence)
		require.ErrorContains(t, err, "check_failed: ")
	}
	statement, err := tablet.CallMembers("statement", `{"currency": "pence"}`)
	require.NoError(t, err)
	require.Contains(t, statement, `"opening":0,"closing":-14`)
	call(officer, "suspend", `{"member": %q}`, tablet.Address())
	_, err = buy(tablet, 1, 2)
	require.ErrorContains(t, err, "denied: ")
}
