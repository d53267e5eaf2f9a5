package node

import (
	"cmp"
	"slices"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// reporter describes the peer to its owner.
type reporter struct {
	*services
	reporterNeeds

	// warners give the other parts' warnings. Of two that are equally grave, the first is shown.
	warners []func() []warning
}

type reporterNeeds struct {
	arcs interface {
		holdingFinder
		leaveWarnings() []string
		seeking() bool
	}
	storage interface {
		allLeftovers() []*wire.Holding
		keptArcs() (arcs []string)
		releasing() (archives []*wire.Holding)
		storedBytes() (bytes uint64)
	}
	checkpoints interface{ storedSerial() uint64 }
}

// The roles that a peer can have in an arc.
const (
	RoleCoordinator = "coordinator"
	RoleVoter       = "voter"
	RoleStandby     = "standby"
	RoleLearner     = "learner"
	// RoleReleasing is a leaving peer's, from its handoff until the next cohort has committed a block.
	RoleReleasing = "releasing"
)

// Status is what a peer says of itself.
type Status struct {
	ID       wire.Key `json:"id"`
	Position string   `json:"position"`
	// SizeEstimate is 0 while it is unknown.
	SizeEstimate    float64 `json:"size_estimate"`
	Reach           float64 `json:"reach"`
	Capacity        uint64  `json:"capacity"`
	StoredBytes     uint64  `json:"stored_bytes"`
	HandoffBytesIn  uint64  `json:"handoff_bytes_in"`
	HandoffBytesOut uint64  `json:"handoff_bytes_out"`
	// SentBytes and ReceivedBytes count all traffic since the peer started, without the kernel's headers. Its shell fills them in.
	SentBytes     uint64      `json:"sent_bytes"`
	ReceivedBytes uint64      `json:"received_bytes"`
	Checkpoint    uint64      `json:"checkpoint"`
	Leaving       bool        `json:"leaving"`
	Arcs          []ArcStatus `json:"arcs"`
	// The shell fills these in too. The month is counted only if it has a limit.
	MonthBytes      uint64    `json:"month_bytes,omitempty"`
	MonthLimitBytes uint64    `json:"month_limit_bytes,omitempty"`
	Reachable       Reachable `json:"reachable"`
	// DiskBytes is all that the home takes. The CPU's seconds and the bytes written to disk are the process's, or 0 where the system does not say.
	DiskBytes    uint64  `json:"disk_bytes"`
	UptimeS      float64 `json:"uptime_s"`
	CPUS         float64 `json:"cpu_s"`
	WrittenBytes uint64  `json:"written_bytes"`
	// Seeking is set while a leaving peer that holds nothing has yet to learn that no arc around it has a place for it.
	Seeking bool `json:"seeking,omitempty"`
	// Spares are the arcs whose data the peer keeps, without a place, in case it is recalled.
	Spares   []string `json:"spares,omitempty"`
	Warnings []string `json:"warnings"`
	// WrongClock is the warning, if any, that its clock keeps it from voting.
	WrongClock string `json:"-"`
	// Barred are the peers that this one keeps out of an arc for a while, because they did not vote.
	Barred []wire.Key `json:"barred,omitempty"`
}

// Reachable says how other peers reach this one.
type Reachable struct {
	// Public is whether they dial it, and Confirmed whether one did so when it last asked.
	Public    bool `json:"public"`
	Confirmed bool `json:"confirmed"`
	// Address is the one that it claims, and Mapping the protocol by which its router opened a port.
	Address string `json:"address"`
	Mapping string `json:"mapping"`
	// Advice says what is wrong, if anything, and what to do.
	Advice string `json:"advice"`
}

// Left reports whether a peer has handed everything over.
func (s *Status) Left() bool { return s.Leaving && !s.Seeking && len(s.Arcs) == 0 }

// ArcStatus is a peer's part in one arc.
type ArcStatus struct {
	Arc         string     `json:"arc"`
	Cohort      wire.Hash  `json:"cohort"`
	Generation  uint32     `json:"generation"`
	Epoch       uint64     `json:"epoch"`
	Term        uint64     `json:"term"`
	Rules       uint32     `json:"rules"`
	Role        string     `json:"role"`
	Coordinator wire.Key   `json:"coordinator"`
	Height      uint64     `json:"height"`
	Bytes       uint64     `json:"bytes"`
	Current     bool       `json:"current"`
	Voters      []wire.Key `json:"voters"`
	Standbys    []wire.Key `json:"standbys"`
	// Reachable counts the voters not known to be down, of which Need make a super-majority.
	Reachable int `json:"reachable"`
	Need      int `json:"need"`
	// Copying is set while the peer has no whole copy, and has CopiedBytes of CopyBytes.
	Copying     bool   `json:"copying"`
	CopiedBytes uint64 `json:"copied_bytes"`
	CopyBytes   uint64 `json:"copy_bytes"`
	// CopyLacksRoom is set while a copy that enough voters have vouched for waits for room here.
	CopyLacksRoom bool `json:"-"`
	// Load is of the last 30 to 60 s.
	Load wire.Load `json:"load"`
}

func (rp *reporter) arcStatus(h *holding) ArcStatus {
	c := h.cohort
	status := ArcStatus{
		Arc: h.arc().String(), Cohort: c.ID, Generation: c.Generation, Epoch: c.Epoch, Rules: c.Rules, Role: RoleLearner,
		Voters: idsOf(c.Voters), Standbys: idsOf(c.Standbys), Need: c.Quorum(), Bytes: h.bytes(),
	}
	if c.Seat(rp.self) >= 0 {
		status.Role = RoleVoter
	} else if c.Has(rp.self) {
		status.Role = RoleStandby
	}
	r := h.replica
	if r == nil {
		status.Copying, status.CopyLacksRoom = true, h.lacksRoom()
		status.CopiedBytes, status.CopyBytes = h.copy.Progress()
		return status
	}
	status.Term, status.Coordinator, status.Height = r.Term(), r.Coordinator(), r.Base().Height
	status.Current, status.Reachable = r.Current(), r.Reachable()
	if status.Coordinator == rp.self {
		status.Role = RoleCoordinator
	}
	return status
}

func idsOf(members []wire.Member) []wire.Key {
	ids := make([]wire.Key, len(members))
	for i, member := range members {
		ids[i] = member.ID
	}
	return ids
}

func (rp *reporter) status() Status {
	status := Status{
		ID: rp.self, Position: identity.Position(&rp.Card).String(), Reach: rp.planner.Reach(),
		Capacity: rp.Capacity, StoredBytes: rp.storage.storedBytes(), Checkpoint: rp.checkpoints.storedSerial(),
		Leaving: rp.planner.Leaving(), Arcs: make([]ArcStatus, 0, len(rp.arcs.all())), Warnings: rp.warnings(),
	}
	if size := rp.overlay.Size(); size.Known {
		status.SizeEstimate = size.Peers
	}
	status.Seeking, status.Warnings = rp.arcs.seeking(), append(status.Warnings, rp.arcs.leaveWarnings()...)
	status.Barred, status.WrongClock = rp.env.Evidence.Barred(), rp.planner.ClockWarning()
	status.Spares = rp.storage.keptArcs()
	status.HandoffBytesIn, status.HandoffBytesOut = rp.copier.Moved()
	for _, h := range rp.arcs.all() {
		status.Arcs = append(status.Arcs, rp.arcStatus(h))
	}
	for _, record := range rp.storage.releasing() {
		c := lineage.Cohort{Cohort: record.Lineage.Cohort}
		status.Arcs = append(status.Arcs, ArcStatus{
			Arc: c.Arc.String(), Cohort: cohortOf(record), Generation: c.Generation, Epoch: c.Epoch, Rules: c.Rules, Role: RoleReleasing,
			Voters: idsOf(c.Voters), Standbys: idsOf(c.Standbys), Need: c.Quorum(),
		})
	}
	slices.SortFunc(status.Arcs, func(a, b ArcStatus) int { return cmp.Compare(a.Arc, b.Arc) })
	return status
}
