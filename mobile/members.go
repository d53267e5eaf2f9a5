package mobile

import (
	"cmp"
	"context"
	"strconv"
	"strings"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// Join uses an invitation up, and gives the text of the member's file, for Open. It cannot be had again, so save it at once.
// After outcome_unknown, call it again within the hour.
func Join(invitation string) (string, error) {
	file, err := txnjson.Join(context.Background(), invitation)
	return file, coded(err)
}

// JoinRemembering is Join with the memoryPath of Open, so that it can be called again even if the app was killed.
func JoinRemembering(invitation, memoryPath string) (string, error) {
	file, err := txnjson.Join(context.Background(), invitation, ringcohort.Remember(memoryPath))
	return file, coded(err)
}

// Address is the member's whose file this is, or empty.
func (c *Client) Address() string { return c.db.Address() }

// Pay moves a positive amount to the account at an address. The note may be empty. Retry it with the same request id.
func (c *Client) Pay(to string, amount int64, currency, note, requestID string) error {
	_, err := c.db.Pay(context.Background(), to, amount, currency, ringcohort.Note(note), ringcohort.RequestID(requestID))
	return coded(err)
}

// Balance reads the member's own account.
func (c *Client) Balance(currency string) (int64, error) {
	account, err := c.db.Balance(context.Background(), "", currency)
	return account.Balance, coded(err)
}

// CallMembers makes one of these calls, with arguments and an answer in the HTTP API's JSON: history, statement, balance, report, spare, take_over,
// admit, suspend, reserve, invite, grant, remove_member, reset_member, members, open_account, open_till, close_account and trim_history.
func (c *Client) CallMembers(call, arguments string) (string, error) {
	result, err := txnjson.CallMembers(context.Background(), c.db, call, []byte(arguments))
	if err != nil {
		return "", coded(err)
	}
	var answer strings.Builder
	err = txnjson.Write(&answer, result)
	return answer.String(), err
}

// WatchAccount follows the member's own account until Stop. Its watcher gets the balance, the payments since a cursor and the
// next cursor, in the HTTP API's JSON. With an empty cursor it begins from now.
func (c *Client) WatchAccount(currency, cursor string, watcher Watcher) (*Watch, error) {
	after, err := strconv.ParseUint(cmp.Or(cursor, "0"), 10, 64)
	if err != nil {
		return nil, coded(txnjson.Invalid("the cursor must be a payment's id, or one that a watch gave"))
	}
	return follow(watcher, func(ctx context.Context, tell func(string, error)) {
		for news, err := range c.db.WatchAccount(ctx, "", currency, after) {
			tell(asJSON(news, err))
		}
	})
}
