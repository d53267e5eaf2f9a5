// Package liars makes a real peer lie, by standing between it and its host. Only the lab imports
// it. A liar has a valid card, and signs with its own key and no other.
//
// Messages are shared, so a lie always changes a copy.
package liars

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Config is a liar's identity and orders.
type Config struct {
	Trust  *identity.Trust
	Signer identity.Signer
	// Behaviour names the lie in force, or is "" while the peer is honest.
	Behaviour func() string
	// Accomplice, if set, tells the other liars apart.
	Accomplice func(id wire.Key) bool
}

// behaviour changes what a peer sends and hears. Either function may be nil.
type behaviour struct {
	// say gives the message to send instead, or nil for none.
	say func(l *Liar, to host.Addr, m wire.Message) wire.Message
	// hear reports whether the peer is given the message.
	hear func(l *Liar, from host.Sender, m wire.Message) bool
}

var behaviours = map[string]behaviour{
	"equivocate":  {say: equivocate},
	"censor":      {hear: censor},
	"relay":       {hear: relay},
	"crawl":       {say: crawl},
	"refuse":      {say: withholdReceipts, hear: refuse},
	"pack":        {say: pack},
	"hasten":      {hear: ignoreClocks}, // and see Now,
	"silent":      {say: neverVote},
	"hollow":      {say: claimToHaveNothing, hear: voteBlindly},
	"junk":        {say: signJunk},
	"forge":       {say: forge},
	"replay":      {say: replay},
	"stale":       {say: answerStale},
	"invent":      {say: invent},
	"corrupt":     {say: corruptCopies},
	"misroute":    {say: misroute},
	"overbridge":  {say: overbridge},
	"boast":       {say: boast},
	"slander":     {say: slander},
	"never_ready": {say: neverReady},
	"swallow":     asCarrier(swallow),
	"dawdle":      asCarrier(dawdle),
	"tamper":      asCarrier(tamper),
	"starve":      asCarrier(starve),
}

// Behaviours lists the lies by name.
func Behaviours() []string { return slices.Sorted(maps.Keys(behaviours)) }

// Check refuses a name that is not a lie's.
func Check(name string) error {
	if _, ok := behaviours[name]; !ok {
		return fmt.Errorf("%q is not a behaviour; choose from %s", name, strings.Join(Behaviours(), ", "))
	}
	return nil
}

// remembered bounds each of a liar's memories.
const remembered = 64

// Liar is the host of a real peer, and the machine that the real host drives.
type Liar struct {
	host.Host
	Config
	peer host.Machine
	// Lies counts the messages that it changed, dropped or made up.
	Lies int

	// cohorts are those that it has seen named, and said is what it has sent, oldest first.
	cohorts map[wire.Hash]*lineage.Cohort
	said    []wire.Message
	answers *wire.Answers
	self    host.Sender
	// contact is its own, once it has sent that.
	contact wire.Contact
	next    time.Duration
	// helpsUntil is how long it counts as passing proposals on.
	helpsUntil time.Duration
	// term is that of the cohort that it last asked its peer about.
	term uint64
}

// Wrap builds a peer that lies as configured.
func Wrap(config Config, h host.Host, build func(host.Host) host.Machine) *Liar {
	l := &Liar{Host: h, Config: config, cohorts: map[wire.Hash]*lineage.Cohort{}}
	l.self = host.Sender{Addr: host.Addr{ID: config.Signer.Key()}, Grant: &wire.Grant{Card: wire.Card{Role: wire.RolePeer}}}
	l.peer = build(l)
	return l
}

// Now implements host.Host.
func (l *Liar) Now() time.Time {
	if l.Behaviour() == "hasten" {
		return l.Host.Now().Add(hasten(l))
	}
	return l.Host.Now()
}

// Send implements host.Host.
func (l *Liar) Send(to host.Addr, m wire.Message) {
	if m = l.reword(to, m); m != nil {
		l.Host.Send(to, m)
	}
}

// SendBulk implements host.Host.
func (l *Liar) SendBulk(to host.Addr, m wire.Message) {
	if m = l.reword(to, m); m != nil {
		l.Host.SendBulk(to, m)
	}
}

func (l *Liar) reword(to host.Addr, m wire.Message) wire.Message {
	if to.ID == l.self.ID {
		if located, ok := m.(*wire.Located); ok {
			l.noteCohort(located)
		}
		return m
	}
	if ping, ok := m.(*wire.Ping); ok && ping.Contact != nil && ping.Contact.Card.Key == l.self.ID {
		l.contact = *ping.Contact
	}
	say := behaviours[l.Behaviour()].say
	if _, isHint := m.(*wire.WatchHint); isHint && l.Behaviour() != "" {
		say = mishint
	}
	if say == nil {
		return m
	}
	// A coordinator that lies sends its proposals whole, so that it can change them.
	if manifest, ok := m.(*wire.Manifest); ok && manifest.Proposal != nil {
		m = manifest.Proposal
	}
	said := say(l, to, m)
	if said != m {
		l.Lies++
	}
	return said
}

// Receive implements host.Machine.
func (l *Liar) Receive(from host.Sender, m wire.Message) {
	if hear := behaviours[l.Behaviour()].hear; hear != nil && from.ID != l.self.ID && !hear(l, from, m) {
		l.Lies++
		return
	}
	l.peer.Receive(from, m)
}

// LinkDown implements host.Machine.
func (l *Liar) LinkDown(peer wire.Key) { l.peer.LinkDown(peer) }

// cohort gives a cohort by its hash. If the liar lacks it, it asks its own peer for next time.
func (l *Liar) cohort(id wire.Hash) *lineage.Cohort {
	if l.cohorts[id] == nil {
		l.After(0, func() { l.peer.Receive(l.self, &wire.Which{Cohort: id}) })
	}
	return l.cohorts[id]
}

func (l *Liar) noteCohort(located *wire.Located) {
	if located.Lineage == nil {
		return
	}
	if len(l.cohorts) >= remembered {
		clear(l.cohorts)
	}
	if cohort, err := lineage.NewCohort(located.Lineage.Cohort); err == nil {
		l.cohorts[cohort.ID], l.term = cohort, located.Term
	}
}

// every paces a lie that is told unasked.
func (l *Liar) every(gap time.Duration) bool {
	if l.Elapsed() < l.next {
		return false
	}
	l.next = l.Elapsed() + gap
	return true
}

// add sends a message that the peer never meant to.
func (l *Liar) add(to host.Addr, m wire.Message) {
	l.Lies++
	l.Host.Send(to, m)
}

func (l *Liar) sign(purpose string, statement wire.Record) wire.Signature {
	return l.Signer.Sign(l.Trust.Digest(purpose, statement))
}

func (l *Liar) isAccomplice(id wire.Key) bool { return l.Accomplice != nil && l.Accomplice(id) }

// changed gives a shallow copy of a message, after an edit.
func changed[M any](m *M, edit func(*M)) *M {
	copied := *m
	edit(&copied)
	return &copied
}
