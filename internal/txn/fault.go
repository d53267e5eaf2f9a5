package txn

import (
	"fmt"
	"runtime"

	"github.com/lanternfield/ringcohort/internal/ring"
)

// Fault is the panic of code that cannot make sense of one arc's records or certified blocks. A
// captured cohort can vouch for any, so it says nothing of the store or of the peer's other arcs.
type Fault struct {
	Arc   ring.Arc
	Cause error
}

func (f *Fault) Error() string { return fmt.Sprintf("arc %v cannot be run: %v", f.Arc, f.Cause) }

// badRecord is the panic for one of an arc's records that does not decode.
type badRecord struct{ error }

// BadRecord is how Blame knows it, and the like panic of the frozen rules.
func (badRecord) BadRecord() {}

// FaultOf tells whether a panic is the fault of arcs' data. A bad record that nothing has blamed on one arc is laid to them all.
func FaultOf(cause any) (*Fault, bool) {
	if record, ok := cause.(badRecord); ok {
		return &Fault{Cause: record}, true
	}
	fault, ok := cause.(*Fault)
	return fault, ok
}

// Blame is deferred by whatever reads an arc's records or runs its blocks. It turns a panic that
// they could have caused into a *Fault.
func Blame(arc ring.Arc) {
	switch cause := recover().(type) {
	case nil:
	case interface {
		error
		BadRecord()
	}:
		panic(&Fault{arc, cause})
	case runtime.Error:
		panic(&Fault{arc, cause})
	default:
		panic(cause)
	}
}
