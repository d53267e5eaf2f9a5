// Package probe cuts a peer's status down to what a record keeps of it.
package probe

import (
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// Sample leaves At, Peer, Run and the costs for the caller to fill in.
func Sample(status *node.Status) record.Sample {
	sample := record.Sample{
		SizeEstimate: status.SizeEstimate, Reach: status.Reach, StoredBytes: status.StoredBytes,
		HandoffBytesIn: status.HandoffBytesIn, HandoffBytesOut: status.HandoffBytesOut, Leaving: status.Leaving,
		Arcs: make([]record.Holding, len(status.Arcs)), Barred: status.Barred,
	}
	for i := range status.Arcs {
		arc := &status.Arcs[i]
		sample.Arcs[i] = record.Holding{
			Arc: Arc(arc), Cohort: arc.Cohort, Generation: arc.Generation, Epoch: arc.Epoch, Term: arc.Term,
			Role: arc.Role, Height: arc.Height, Bytes: arc.Bytes, Current: arc.Current, Copying: arc.Copying,
			Voters: uint8(len(arc.Voters)), Need: uint8(arc.Need), CopiedBytes: arc.CopiedBytes, CopyBytes: arc.CopyBytes,
			Coordinator: arc.Coordinator, VoterIDs: arc.Voters,
		}
	}
	for _, name := range status.Spares {
		arc, _ := ring.ParseArc(name) // the node wrote it
		sample.Arcs = append(sample.Arcs, record.Holding{Arc: arc, Role: record.Spare})
	}
	return sample
}

// Arc is the arc that a status names.
func Arc(status *node.ArcStatus) ring.Arc {
	arc, _ := ring.ParseArc(status.Arc) // the node wrote it
	return arc
}
