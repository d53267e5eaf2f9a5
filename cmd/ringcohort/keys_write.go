package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/safefile"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

type writeFlags struct {
	appFlags
	RequestID string `placeholder:"ID" help:"Names the write, so that a retry within an hour applies it only once."`
	// Receipt keeps a proof that can be verified offline; the gain was not measured. It is off because it writes a file, and
	// the client checks the proof anyway. Turn it on if someone else must be shown the write. See
	// journal/receipts-and-reads.md.
	Receipt string `placeholder:"FILE" help:"Save the cohorts' signed proof of the write."`
}

func (f writeFlags) apply(txn *ringcohort.Txn) {
	txn.RequestID, txn.NeedsReceipt = f.RequestID, f.Receipt != ""
}

// commit runs the transaction that build makes.
func (f writeFlags) commit(ctx context.Context, build func() (ringcohort.Txn, error)) error {
	return f.write(func(client *ringcohort.Client) (txnjson.Reply, *ringcohort.Receipt, error) {
		txn, err := interruptible(ctx, build)
		if err != nil {
			return txnjson.Reply{}, nil, err
		}
		f.apply(&txn)
		reply, err := client.Do(ctx, txn)
		if err == nil && f.Receipt != "" && reply.Receipt == nil {
			err = txnjson.Invalid("a read has no receipt")
		}
		return txnjson.ReplyTo(txn, reply), reply.Receipt, err
	})
}

// write refuses before it runs anything if the receipt has nowhere to go. Once the write is saved,
// nothing makes it fail. Without --json it prints only "ok".
func (f writeFlags) write(run func(*ringcohort.Client) (txnjson.Reply, *ringcohort.Receipt, error)) error {
	return f.withClient(func(client *ringcohort.Client) (err error) {
		var file *safefile.Draft
		if f.Receipt != "" {
			if file, err = beginOutput(f.Receipt); err != nil {
				return txnjson.Invalid("nothing was sent, because the receipt could not be saved: %v", err)
			}
			defer file.Discard()
		}
		reply, receipt, err := run(client)
		if err != nil {
			return err
		}
		if file != nil {
			saveReceipt(file, receipt)
		}
		f.showDone(reply, "ok")
		return nil
	})
}

// saveReceipt falls back on standard error, since this receipt cannot be had again.
func saveReceipt(file *safefile.Draft, receipt *ringcohort.Receipt) {
	data, _ := json.Marshal(receipt) // it has only bytes and numbers
	_, err := file.Write(data)
	if err == nil {
		err = file.Commit()
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "warning: the transaction committed, but its receipt was not saved: %v. Here it is:\n%s\n", err, data)
	}
}

type versionFlag struct {
	IfVersion *uint64 `placeholder:"V" help:"Only if the key is at this version. 0 means that it must not exist."`
}

func (f versionFlag) guard(op ringcohort.Op) ringcohort.Txn {
	txn := ringcohort.Txn{Ops: []ringcohort.Op{op}}
	if f.IfVersion != nil {
		txn.Checks = []ringcohort.Check{{Key: op.Key, Version: f.IfVersion}}
	}
	return txn
}

func (v verbatim) orStdin() ([]byte, error) {
	if v == "-" {
		return txnjson.ReadAtMost(os.Stdin, ringcohort.MaxValueBytes, "value")
	}
	return []byte(v), nil
}

type putCommand struct {
	Key    verbatim `arg:"" help:"The key."`
	Value  verbatim `arg:"" help:"The value, or - to read it from standard input."`
	TTL    ttl      `placeholder:"90s" help:"Have the key deleted after so long. Without this, it never expires."`
	Author verbatim `placeholder:"ADDRESS" help:"For the owner: write it as this member's, who can then still change it."`
	versionFlag
	writeFlags
}

func (c *putCommand) Run(ctx context.Context) error {
	return c.commit(ctx, func() (ringcohort.Txn, error) {
		value, err := c.Value.orStdin()
		return c.guard(ringcohort.Op{Kind: ringcohort.OpPut, Key: string(c.Key), Value: value, TTL: time.Duration(c.TTL), Author: string(c.Author)}), err
	})
}

type deleteCommand struct {
	Key verbatim `arg:"" help:"The key."`
	// Blinded can delete a key whose name cannot be read; the gain was not measured. It is off because an ordinary name may
	// look like a blinded one. Turn it on when a listing or an export warns of such a key. See journal/sealing.md.
	Blinded bool      `help:"KEY is the blinded name that a listing or an export gave for an unreadable key."`
	Group   bool      `help:"KEY is a group: delete all its keys, though not at one instant."`
	Prefix  *verbatim `placeholder:"P" help:"With --group: only the keys that begin so, as in {club}member/."`
	versionFlag
	writeFlags
}

func (c *deleteCommand) Run(ctx context.Context) error {
	if c.Group || c.Prefix != nil {
		return c.deleteGroup(ctx)
	}
	return c.commit(ctx, func() (ringcohort.Txn, error) {
		switch {
		case !c.Blinded:
			return c.guard(ringcohort.Op{Kind: ringcohort.OpDelete, Key: string(c.Key)}), nil
		case c.IfVersion != nil:
			return ringcohort.Txn{}, txnjson.Invalid("--blinded takes no --if-version")
		}
		return ringcohort.Txn{Ops: []ringcohort.Op{{Kind: ringcohort.OpDelete, Blinded: string(c.Key)}}}, nil
	})
}

type addCommand struct {
	Key    verbatim `arg:"" help:"The counter. An absent one is 0."`
	Amount decimal  `arg:"" help:"What to add. It may be negative."`
	Min    *decimal `placeholder:"N" help:"Fail if the result would be below this."`
	Max    *decimal `placeholder:"N" help:"Fail if the result would be above this."`
	TTL    ttl      `placeholder:"90s" help:"If this creates the key, have it deleted after so long."`
	writeFlags
}

func (c *addCommand) Run(ctx context.Context) error {
	return c.commit(ctx, func() (ringcohort.Txn, error) {
		return ringcohort.Txn{Ops: []ringcohort.Op{
			{Kind: ringcohort.OpAdd, Key: string(c.Key), Amount: int64(c.Amount), Min: (*int64)(c.Min), Max: (*int64)(c.Max), TTL: time.Duration(c.TTL)},
		}}, nil
	})
}

type transferCommand struct {
	From   verbatim `arg:"" help:"The account that pays. It must exist."`
	To     verbatim `arg:"" help:"The account that is paid. It must exist."`
	Amount decimal  `arg:"" help:"A positive amount."`
	Min    decimal  `default:"0" help:"Fail if the payer would be left with less than this."`
	writeFlags
}

func (c *transferCommand) Run(ctx context.Context) error {
	return c.write(func(client *ringcohort.Client) (txnjson.Reply, *ringcohort.Receipt, error) {
		written, err := client.Transfer(ctx, string(c.From), string(c.To), int64(c.Amount),
			ringcohort.Min(int64(c.Min)), c.apply)
		return txnjson.Reply{RequestID: written.RequestID}, written.Receipt, err
	})
}

type appendCommand struct {
	Key  verbatim `arg:"" help:"The list. An absent one is empty."`
	Item verbatim `arg:"" help:"The item, or - to read it from standard input."`
	Keep positive `placeholder:"N" help:"Drop all but the newest N items."`
	TTL  ttl      `placeholder:"90s" help:"If this creates the key, have it deleted after so long."`
	writeFlags
}

func (c *appendCommand) Run(ctx context.Context) error {
	return c.commit(ctx, func() (ringcohort.Txn, error) {
		item, err := c.Item.orStdin()
		return ringcohort.Txn{Ops: []ringcohort.Op{{Kind: ringcohort.OpAppend, Key: string(c.Key), Value: item, Keep: c.Keep.count(), TTL: time.Duration(c.TTL)}}}, err
	})
}

type txnCommand struct{ writeFlags }

func (*txnCommand) Help() string {
	return `Example:

  echo '{"ops": [{"op": "add", "key": "ada", "amount": 5}, {"op": "get", "key": "ada"}]}' | ringcohort txn`
}

func (c *txnCommand) Run(ctx context.Context) error {
	c.JSON = true
	return c.commit(ctx, func() (ringcohort.Txn, error) { return txnjson.ReadTxn(os.Stdin) })
}

type requestIDCommand struct{ appFlags }

func (c *requestIDCommand) Run(ctx context.Context) error {
	return c.withClient(func(client *ringcohort.Client) error {
		id, err := client.NewRequestID(ctx)
		if err != nil {
			return err
		}
		return c.show(txnjson.RequestID{RequestID: id}, "%s\n", id)
	})
}
