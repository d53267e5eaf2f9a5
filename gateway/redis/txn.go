package redis

import (
	"bytes"
	"context"

	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// transact runs a transaction in the HTTP API's JSON, since Redis has no words for a receipt or a payment.
func transact(ctx context.Context, s *session, args []string) any {
	txn, err := txnjson.ParseTxn([]byte(args[0]))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	reply, err := s.client.Do(ctx, txn)
	if err != nil {
		return err
	}
	var text bytes.Buffer
	if err := txnjson.Write(&text, txnjson.ReplyTo(txn, reply)); err != nil {
		return err
	}
	return string(bytes.TrimSpace(text.Bytes()))
}
