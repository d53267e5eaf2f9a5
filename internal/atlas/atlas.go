// Package atlas crawls a ring, and keeps the last that was heard of every arc. But for Prove, it is single holders' word.
package atlas

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// crawlGap paces a crawl, so that 4,096 arcs take 41 s and cost each about two messages.
	crawlGap = 10 * time.Millisecond
	// crawlers is how many arcs may be keeping a crawl waiting.
	crawlers   = 256
	arcTimeout = 4 * time.Second
	// restGap is the pause between crawls, and viewerGone how long they outlast the last viewer.
	restGap    = 2 * time.Second
	viewerGone = 10 * time.Second
	// peerBinBits is how finely peers' positions are drawn.
	peerBinBits = 10
)

// Source inspects the arc that holds a position, until its context's deadline.
type Source interface {
	Inspect(ctx context.Context, position uint64) (client.Inspection, error)
}

// The states of an arc, from best to worst.
const (
	Healthy = "healthy"
	AtRisk  = "at_risk"
	Out     = "out"
	Silent  = "silent"
)

// Atlas is the last that was heard of every arc. One crawl serves all viewers, and none runs without one.
type Atlas struct {
	// Gap spaces a crawl's questions, and Timeout is how long each arc has.
	Gap, Timeout time.Duration
	// Seen, if set, is told of each arc that a crawl visits, one at a time.
	Seen func(ring.Arc, *client.Inspection)
	// Prove, if set, has an arc show that it serves. One that does not is out, whatever its holder says.
	Prove func(context.Context, ring.Arc) bool

	source Source

	mu       sync.Mutex
	arcs     map[ring.Arc]*Sighting
	viewed   time.Time
	crawling bool
	// whole is whether some crawl has been all the way round.
	whole bool
}

// New makes an Atlas that has heard nothing yet.
func New(source Source) *Atlas { return &Atlas{source: source, Gap: crawlGap, Timeout: arcTimeout} }

// Sighting is an Inspection cut down to what the drawing needs.
type Sighting struct {
	Arc     string `json:"arc"`
	State   string `json:"state"`
	Up      int    `json:"up"`
	Voters  int    `json:"voters"`
	Need    int    `json:"need"`
	Bytes   uint64 `json:"bytes"`
	Copying int    `json:"copying"`
	AgeS    int    `json:"age_s"`
	// The page gets these only for the arcs that stand out, and for one that is chosen.
	RequestsPerS float64 `json:"-"`
	WaitP99Ms    float64 `json:"-"`

	at      time.Time
	start   ring.Position
	current bool
	load    wire.Load
	// down is by position, for every member.
	down map[ring.Position]bool
	// rules has each voter's.
	rules []uint32
}

// Serves reports whether the holder that answered is up to date, and the arc is not out.
func (s Sighting) Serves() bool { return s.current && s.State != Out }

func sight(found *client.Inspection, arc ring.Arc) *Sighting {
	s := &Sighting{
		Arc: found.Arc, Voters: len(found.Voters), Need: found.Need, Bytes: found.Bytes, Copying: len(found.Copying),
		RequestsPerS: found.Load.RequestsPerS(), WaitP99Ms: found.Load.WaitP99Ms, load: found.Load,
		at: time.Now(), start: arc.Start, current: found.Current, down: map[ring.Position]bool{},
	}
	for i, holder := range slices.Concat(found.Voters, found.Standbys) {
		position, _ := strconv.ParseUint(holder.Position, 16, 64) // the client wrote it
		s.down[ring.Position(position)] = holder.Down
		if i < s.Voters {
			s.rules = append(s.rules, holder.Rules)
		}
		if i < s.Voters && !holder.Down && found.Reporter != "" {
			s.Up++
		}
	}
	switch spare := s.Voters - s.Need; {
	case found.Reporter == "":
		s.State, s.down = Silent, nil
	case s.Up < s.Need:
		s.State = Out
	case !found.Current || s.Up < s.Voters && 2*(s.Up-s.Need) <= spare:
		s.State = AtRisk
	default:
		s.State = Healthy
	}
	return s
}

// Inspect asks about one position, and notes the answer in place of any that it overlaps. The
// position's arc is known to be no wider than within.
func (a *Atlas) Inspect(ctx context.Context, at ring.Position, within ring.Arc) (found client.Inspection, s *Sighting, err error) {
	if found, err = a.source.Inspect(ctx, uint64(at)); err != nil {
		return found, nil, err
	}
	arc, err := ring.ParseArc(found.Arc)
	if err != nil {
		return found, nil, err
	}
	refuted := a.Prove != nil && found.Reporter != "" && !a.Prove(ctx, arc)
	a.mu.Lock()
	defer a.mu.Unlock()
	for depth := within.Depth; depth <= ring.MaxDepth; depth++ {
		if known := ring.ArcAt(at, depth); a.arcs[known] != nil {
			within = known
		}
	}
	if arc.Depth < within.Depth { // all that could be found dates from before a split
		arc, found = within, client.Inspection{Arc: within.String()}
	}
	if s = sight(&found, arc); refuted && s.State != Silent {
		s.State = Out
	}
	if a.arcs == nil {
		a.arcs = map[ring.Arc]*Sighting{}
	}
	if a.arcs[arc] == nil {
		// Arcs only ever split, so of two that overlap the wider is old news.
		for known := range a.arcs {
			if arc.Covers(known) {
				return found, s, nil
			} else if known.Covers(arc) {
				delete(a.arcs, known)
			}
		}
	}
	a.arcs[arc] = s
	return found, s, nil
}

func (a *Atlas) crawl() {
	for {
		a.Round(context.Background())
		time.Sleep(restGap)
		a.mu.Lock()
		a.crawling = time.Since(a.viewed) < viewerGone
		again := a.crawling
		a.mu.Unlock()
		if !again {
			return
		}
	}
}

// Round visits each arc once. The answer for a stretch's first arc shows how finely to divide the rest.
func (a *Atlas) Round(ctx context.Context) {
	pace := time.NewTicker(a.Gap)
	defer pace.Stop()
	var visits sync.WaitGroup
	slots := make(chan struct{}, crawlers)
	var visit func(stretch ring.Arc)
	visit = func(stretch ring.Arc) {
		slots <- struct{}{}
		<-pace.C
		ctx, cancel := context.WithTimeout(ctx, a.Timeout)
		found, _, err := a.Inspect(ctx, stretch.Start, stretch)
		cancel()
		<-slots
		arc, _ := ring.ParseArc(found.Arc) // Inspect has checked it
		if err == nil && a.Seen != nil {
			a.mu.Lock()
			a.Seen(arc, &found)
			a.mu.Unlock()
		}
		for err == nil && stretch.Depth < arc.Depth {
			halves := stretch.Halves()
			visits.Go(func() { visit(halves[1]) })
			stretch = halves[0]
		}
	}
	visit(ring.Arc{})
	visits.Wait()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.whole = a.whole || ctx.Err() == nil
}

// Overview is the whole ring, in a size that does not grow with its peers.
type Overview struct {
	Complete  bool       `json:"complete"`
	Peers     int        `json:"peers"`
	PeersDown int        `json:"peers_down"`
	Arcs      []Sighting `json:"arcs"`
	Standouts
	// SeatsByRules counts voters' seats by the newest rules that their release runs. 0 is not known.
	SeatsByRules map[uint32]int `json:"seats_by_rules"`
	// Bins count the peers that are up and down in equal slices of the ring.
	Bins [1 << peerBinBits][2]int `json:"bins"`
}

// View is Last, and keeps a crawl going for a while.
func (a *Atlas) View() *Overview {
	a.mu.Lock()
	if a.viewed = time.Now(); !a.crawling {
		a.crawling = true
		go a.crawl()
	}
	a.mu.Unlock()
	return a.Last()
}

// Last is what has been heard so far.
func (a *Atlas) Last() *Overview {
	a.mu.Lock()
	view, seen := &Overview{Complete: a.whole, Arcs: []Sighting{}, SeatsByRules: map[uint32]int{}}, slices.Collect(maps.Values(a.arcs))
	a.mu.Unlock()

	loads := map[string]wire.Load{}
	for _, s := range seen {
		if s.State != Silent {
			loads[s.Arc] = s.load
		}
	}
	view.Standouts = StandoutsOf(loads)

	// A peer is down if most of its arcs say so.
	votes := map[ring.Position]int{}
	for _, s := range seen {
		for position, down := range s.down {
			if votes[position]--; down {
				votes[position] += 2
			}
		}
		for _, rules := range s.rules {
			view.SeatsByRules[rules]++
		}
		aged := *s
		aged.AgeS = int(time.Since(s.at).Seconds())
		view.Arcs = append(view.Arcs, aged)
	}
	slices.SortFunc(view.Arcs, func(x, y Sighting) int { return cmp.Compare(x.start, y.start) })
	view.Peers = len(votes)
	for position, against := range votes {
		if bin := &view.Bins[position>>(64-peerBinBits)]; against > 0 {
			bin[1]++
			view.PeersDown++
		} else {
			bin[0]++
		}
	}
	return view
}

// Arc is an inspection, with the state that it shows.
type Arc struct {
	client.Inspection
	State string `json:"state"`
}

// Arc inspects the arc that holds a position, which is given as users write it.
func (a *Atlas) Arc(ctx context.Context, position string) (Arc, error) {
	at, err := strconv.ParseUint(position, 16, 64)
	if err != nil || len(position) != 16 {
		return Arc{}, client.Errorf(client.CodeInvalid, "name an arc by any position in it, in 16 hexadecimal digits")
	}
	found, seen, err := a.Inspect(ctx, ring.Position(at), ring.Arc{})
	if err != nil {
		return Arc{}, err
	}
	return Arc{found, seen.State}, nil
}
