package rack

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/load"
	"github.com/lanternfield/ringcohort/internal/lab/real/traffic"
	"github.com/lanternfield/ringcohort/internal/lab/record"
)

// readBackPatience lets the read-back's last key have all its tries.
const readBackPatience = 25 * time.Second

// readBackDue is when the read-back's last key is due.
func (r *Rack) readBackDue() time.Duration {
	return r.Plan.Duration.Duration + r.Plan.Drain.Duration + load.ThriftyReadBack(r.Plan)
}

// Finish waits for the read-back, ends every process, and gives this host's record. If Start's
// context ends first there is no record, and a spread run's data stays, so that it can resume.
func (r *Rack) Finish() (*record.Record, error) {
	if r.Spread != nil {
		return r.finishSpread()
	}
	traffic.Wait(r.ctx, r.apps, r.zero.Add(max(r.readBackDue(), r.Now())+load.Overtime))
	r.Await(r.Plan.Duration.Duration + r.Plan.Drain.Duration)
	if err := errors.Join(r.ctx.Err(), r.close()); err != nil {
		return nil, err
	}
	return r.join(r.recorder.Drain())
}

// finishSpread hands over a record by a fixed time, before anything that could hang or fail.
func (r *Rack) finishSpread() (*record.Record, error) {
	traffic.Wait(r.ctx, r.apps, r.zero.Add(r.readBackDue()+readBackPatience))
	r.Await(r.readBackDue())
	if early, err := r.soFar(); err == nil {
		r.Spread.Early(early)
	}
	r.Await(r.readBackDue() + r.Spread.Linger)
	if err := errors.Join(r.ctx.Err(), r.close()); err != nil {
		return nil, err
	}
	return r.soFar()
}

func (r *Rack) soFar() (*record.Record, error) {
	pieces := r.diary.Pieces()
	if r.ctx.Err() != nil && r.Now() < r.readBackDue() {
		stopped := record.NewRecorder(r.Plan, Runner) // not the diary's, since the run may yet resume
		stopped.Problem("host %d was stopped at %v", r.Spread.Index, r.Now().Round(time.Second))
		pieces = append(pieces, stopped.Finish())
	}
	return r.join(pieces...)
}

func (r *Rack) join(pieces ...*record.Record) (*record.Record, error) {
	own := &record.Record{ClientCPU: time.Duration(r.cpu.Load()), Restarts: r.Restarts, Peers: r.Peers}
	return record.Join(r.Plan.Scenario, Runner, append(pieces, own)...)
}

func (r *Rack) close() (err error) {
	r.cancel()
	traffic.Wait(r.ctx, r.apps, time.Now())
	r.workers.Wait()
	var ending sync.WaitGroup
	for _, m := range r.members {
		ending.Go(m.end)
	}
	ending.Wait()
	for _, release := range slices.Backward(r.release) {
		err = errors.Join(err, release())
	}
	return err
}
