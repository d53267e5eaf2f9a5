//go:build !earlier

package main

import (
	"context"
	"flag"
	"fmt"
	"time"

	"github.com/lanternfield/ringcohort"
)

// offline queues writes in local copies while the ring is away, and lets something else happen before they are sent.
func init() {
	scenarios["offline"] = func(flags *flag.FlagSet) func() bool {
		control := flags.Bool("control", false, "leave out the other device's write, and give each member a folder")
		return func() bool {
			r := newRing("offline", shape{peers: 4, cohort: 4, arcPeers: 64})
			defer r.close()
			o := offline{&trial{ring: r}, *control}
			o.deleteAfterOwnWrite(ringcohort.Op{Kind: ringcohort.OpAppend, Key: "{cart}items", Value: []byte("milk")})
			o.deleteAfterOwnWrite(ringcohort.Op{Kind: ringcohort.OpAdd, Key: "{cart}total", Amount: 1})
			o.sharedFolder()
			v := verdicts{}
			for _, f := range o.e.Facts {
				v.check(f.Promise, f.Holds, "%s", f.What)
			}
			return v.print()
		}
	}
}

type offline struct {
	*trial
	control bool
}

func (o offline) sync(l *ringcohort.Local) ringcohort.LocalStatus {
	o.persist("a sync", l.Sync)
	return get(l.Status())
}

// queue fills a copy, and then gives it writes while no peer runs.
func (o offline) queue(app, group, dir string, writes ...ringcohort.Op) {
	db := openBlank(app)
	l := get(db.Local(group, dir))
	o.sync(l)
	peers := o.live()
	each(peers, (*peer).kill)
	for _, op := range writes {
		get(l.Queue(ringcohort.Txn{Ops: []ringcohort.Op{op}}))
	}
	l.Close()
	db.Close()
	each(peers, o.restart)
}

func (o offline) deleteAfterOwnWrite(grow ringcohort.Op) {
	dir, db := o.dir+"/phone", o.open()
	defer db.Close()
	must(insist(db, "first "+grow.Key, grow))
	o.queue(o.app, "cart", dir, grow, ringcohort.Op{Kind: ringcohort.OpDelete, Key: grow.Key})
	if !o.control {
		must(insist(db, "unseen "+grow.Key, grow))
	}
	l := get(db.Local("cart", dir))
	status := o.sync(l)
	_, err := db.Get(context.Background(), grow.Key)
	o.expect("nothing_overwritten_unseen", (codeOf(err) == "not_found") == o.control,
		"after a queued %s and delete, and another device's %[1]s, the key is %s, with %d clashes", grow.Kind, codeOf(err), len(status.Clashes))
	for _, clash := range status.Clashes {
		must(l.Dismiss(clash.ID))
	}
}

// sharedFolder has members take turns at one tablet.
func (o offline) sharedFolder() {
	c, ctx := newClub(o.trial), context.Background()
	ada, bo, shop, guest := 0, 1, 2, 3
	folder := func(member int) string {
		return o.dir + "/tablet" + map[bool]string{true: fmt.Sprint(member)}[o.control]
	}
	for _, member := range []int{ada, bo} {
		must(c.owner.Grant(ctx, holder(member), ringcohort.Grant{Group: "orders", Right: ringcohort.RightWrite}))
	}
	get(c.members[ada].Put(ctx, "{orders}note", []byte("private")))
	o.queue(c.passFile(holder(ada)), "orders", folder(ada), ringcohort.Op{Kind: ringcohort.OpPay, Currency: currency, To: c.members[shop].Address(), Amount: 5})
	o.persist("the ring's return", func(ctx context.Context) error { _, err := c.owner.Get(ctx, "{orders}note"); return err })

	each(o.live(), freeze)
	l := get(c.members[guest].Local("orders", folder(guest)))
	note, _, err := l.Get("{orders}note")
	l.Close()
	each(o.peerList(), thaw)
	o.expect("copies_keep_to_rights", !note.Found, "a member with no right to the group read %q, %v", note.Value, err)

	for _, member := range []int{bo, ada} {
		o.sync(get(c.members[member].Local("orders", folder(member))))
	}
	time.Sleep(time.Second)
	balance := func(member int) int64 { return get(c.owner.Balance(ctx, holder(member), currency)).Balance }
	o.expect("queued_writes_keep_their_author", balance(ada) == -5 && balance(bo) == 0, "Ada queued a payment of 5. She has %d, and Bo %d", balance(ada), balance(bo))
}
