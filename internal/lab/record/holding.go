package record

// Spare is the Role of a copy that a peer keeps of an arc in which it has no place. Such a Holding
// has nothing else but its Arc.
const Spare = "spare"

// Whole reports whether the peer has all of the arc, and follows it.
func (h *Holding) Whole() bool { return !h.Copying && h.Role != Spare }

// Placed reports whether the peer is one of the arc's voters or standbys.
func (h *Holding) Placed() bool { return h.Whole() && h.Role != "learner" }

// Votes reports whether the peer is one of the arc's voters.
func (h *Holding) Votes() bool { return h.Role == "voter" || h.Role == "coordinator" }

// WholeBytes is the certified size of the peer's whole copies, declared bytes included.
func (s *Sample) WholeBytes() (bytes uint64) {
	for i := range s.Arcs {
		if s.Arcs[i].Whole() {
			bytes += s.Arcs[i].Bytes
		}
	}
	return bytes
}
