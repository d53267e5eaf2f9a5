package replica

import "github.com/lanternfield/ringcohort/internal/wire"

// Load counts the transactions that this replica has committed in its epoch, by the half of the
// arc in which each first names a key.
func (r *Replica) Load() [2]uint64 { return r.txnsByHalf }

func (r *Replica) countLoad(entries []wire.Entry) {
	arc := r.cohort.Arc.Arc
	lower := arc.Halves()[0]
	for i := range entries {
		txns := entries[i].Signed.Txns
		for j := 0; entries[i].Step == wire.StepVote && j < len(txns); j++ {
			for k := range txns[j].Ops {
				if at := txns[j].Ops[k].Name.Position(txns[j].App); lower.Contains(at) {
					r.txnsByHalf[0]++
					break
				} else if arc.Contains(at) {
					r.txnsByHalf[1]++
					break
				}
			}
		}
	}
}
