package load

import (
	"errors"
	"math/bits"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/spent"
)

// trace notes where an answered request's time went, if it is one of the sample.
func (l *Load) trace(op *record.Op, reply *client.Reply, err error) {
	call := reply.Spent
	if failure, ok := errors.AsType[*client.Error](err); ok {
		call = failure.Spent
	}
	if op.Phase == record.Traffic && !op.Resent && op.Outcome.Answered() && l.Recorder.Traces(op.Class, call.Tag) {
		l.Recorder.Spent(&record.Spent{Calls: []record.Call{l.callOf(op, call)}})
	}
}

func (l *Load) callOf(op *record.Op, call spent.Call) record.Call {
	traced := record.Call{Due: op.Due, Wait: l.Clock.Elapsed() - op.Due, Stream: op.Stream, Class: op.Class, Call: call}
	if op.Device != 0 && l.Plan.Device(int(op.Device)).Page {
		traced.Caller = record.Page
	} else if op.Cold {
		traced.Caller = record.Newcomer
	}
	return traced
}

// noteFailure keeps the error of any request that got no answer, in the preload and the read-back too.
func (l *Load) noteFailure(op *record.Op) {
	if op.Outcome.Answered() || op.Outcome == record.Abandoned {
		return
	}
	failure := record.Failure{Due: op.Due.Truncate(time.Second), Class: op.Class, Outcome: op.Outcome, Message: op.Message, Count: 1}
	if arc, err := ring.ParseArc(op.Arc); err == nil {
		failure.Arc, failure.Message = arc, strings.ReplaceAll(op.Message, "arc "+op.Arc, "the arc")
	} else {
		failure.Arc = ring.ArcAt(l.key(op.Steps[0].Key).position, l.foundingDepth())
	}
	l.Recorder.Spent(&record.Spent{Failures: []record.Failure{failure}})
}

func (l *Load) foundingDepth() uint8 {
	if l.File == nil {
		return 0
	}
	return uint8(bits.Len(uint(len(l.File.Charters[0].Charter.Anchors) / 2)))
}
