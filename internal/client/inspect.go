package client

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/spent"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// checkupGap is how long a holder has to answer before the next is asked too.
const checkupGap = 700 * time.Millisecond

// Inspection is how an arc is doing. The arc and its members are proved. The rest is the word of
// one holder, the Reporter, and is empty if none answered.
type Inspection struct {
	Arc   string `json:"arc"`
	Epoch uint64 `json:"epoch"`
	// Need is how many voters make a super-majority.
	Need int `json:"need"`
	// Voters is empty if no peer could show the arc's cohort.
	Voters   []Holder `json:"voters"`
	Standbys []Holder `json:"standbys"`

	Reporter    string   `json:"reporter,omitempty"`
	Coordinator string   `json:"coordinator,omitempty"`
	Current     bool     `json:"current"`
	Height      uint64   `json:"height,string"`
	Bytes       uint64   `json:"bytes"`
	Copying     []string `json:"copying"`
	// Load is of the last 30 to 60 s.
	Load wire.Load `json:"load"`

	apps []wire.AppUsage
}

// AppsIn is what each app stores in an inspected arc, if the Inspector asked.
func AppsIn(found *Inspection) []wire.AppUsage { return found.apps }

// Holder is a member of an inspected cohort.
type Holder struct {
	ID       string `json:"id"`
	Position string `json:"position"`
	// Public is whether it accepts connections, and Addr is where another peer says that it does.
	Public bool   `json:"public"`
	Addr   string `json:"addr,omitempty"`
	Down   bool   `json:"down"`
	// Rules is the newest version of the rules that a voter says it can run.
	Rules uint32 `json:"rules,omitempty"`
}

// Inspector asks holders how their arcs are doing.
type Inspector struct {
	// Apps also asks what each app stores, which only a steward is told.
	Apps bool

	host     host.Host
	trust    *identity.Trust
	courier  *courier.Courier
	checkups []*checkup
}

// NewInspector makes a host.Machine that must be given its courier's messages too.
func NewInspector(h host.Host, t *identity.Trust, c *courier.Courier) *Inspector {
	return &Inspector{host: h, trust: t, courier: c}
}

type checkup struct {
	by     *Inspector
	at     ring.Position
	cohort *lineage.Proved
	errand *courier.Errand
	limit  host.Timer
	again  *host.Alarm
	ask    []wire.Key
	done   func(Inspection, error)
	asked  int
}

// Inspect asks the holders of a position how their arc is doing. Silence is a finding, not an error.
func (c *Client) Inspect(at ring.Position, timeout time.Duration, done func(Inspection, error)) (cancel func()) {
	return c.inspector.Inspect(at, timeout, done)
}

// Inspect is as in Client.
func (c *Inspector) Inspect(at ring.Position, timeout time.Duration, done func(Inspection, error)) (cancel func()) {
	k := &checkup{by: c, at: at, done: done}
	c.checkups = append(c.checkups, k)
	k.again = host.NewAlarm(c.host, k.askNext)
	k.limit = c.host.After(timeout, func() {
		k.cohort = c.courier.Directory().At(at)
		k.finish(wire.Key{}, nil)
	})
	k.errand = c.courier.Locate(at, true, func(d courier.Delivery) {
		others := slices.DeleteFunc(d.Cohort.Coordinators(), func(id wire.Key) bool { return id == d.Coordinator })
		k.cohort, k.ask = d.Cohort, append([]wire.Key{d.Coordinator}, others...)
		k.askNext()
	})
	return k.stop
}

// askNext doubles those asked each time, so that a mostly dead cohort is got through.
func (k *checkup) askNext() {
	for range min(k.asked+1, len(k.ask)) {
		k.by.host.Send(k.by.courier.Addr(k.ask[k.asked%len(k.ask)]), &wire.Checkup{Cohort: k.cohort.ID, Apps: k.by.Apps})
		k.asked++
	}
	k.again.Within(checkupGap)
}

func (k *checkup) stop() {
	k.errand.Cancel()
	k.limit.Stop()
	k.again.Close()
	k.by.checkups = slices.DeleteFunc(k.by.checkups, func(other *checkup) bool { return other == k })
}

// LinkDown implements host.Machine.
func (*Inspector) LinkDown(wire.Key) {}

// Receive implements host.Machine.
func (c *Inspector) Receive(from host.Sender, m wire.Message) {
	health, ok := m.(*wire.Health)
	if !ok {
		return
	}
	for _, k := range slices.Clone(c.checkups) {
		if k.cohort != nil && k.cohort.ID == health.Cohort && k.cohort.Has(from.ID) {
			k.finish(from.ID, health)
		}
	}
}

func (k *checkup) finish(from wire.Key, health *wire.Health) {
	k.stop()
	c, cohort := k.by, k.cohort
	if cohort == nil {
		anchor := c.trust.AnchorAt(k.at)
		k.done(Inspection{Arc: anchor.Arc.String(), Epoch: anchor.Epoch}, nil)
		return
	}
	found := Inspection{Arc: cohort.Arc.String(), Epoch: cohort.Epoch, Need: cohort.Quorum()}
	if health != nil {
		found.Reporter, found.Coordinator = from.String(), cohort.Coordinator(health.Term).String()
		found.Current, found.Height, found.Bytes, found.apps = health.Current, health.Height, health.Bytes, health.Apps
		found.Load = spent.Plausible(health.Load)
		for _, id := range health.Copying {
			found.Copying = append(found.Copying, id.String())
		}
	}
	describe := func(members []wire.Member) (holders []Holder) {
		for _, m := range members {
			holders = append(holders, Holder{
				ID: m.ID.String(), Position: m.Position.String(), Public: m.Public, Addr: c.courier.Addr(m.ID).Dial,
				Down: health != nil && slices.Contains(health.Down, m.ID),
			})
		}
		return holders
	}
	found.Voters, found.Standbys = describe(cohort.Voters), describe(cohort.Standbys)
	for i := 0; health != nil && i < min(len(health.Rules), len(found.Voters)); i++ {
		found.Voters[i].Rules = health.Rules[i]
	}
	k.done(found, nil)
}

// Known is as in courier.Courier.
func (c *Client) Known() (working, untried []wire.Hint, failed []wire.Key) { return c.courier.Known() }
