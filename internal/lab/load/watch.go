package load

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/record"
)

// watch follows a key for a time. Each state is one that the key had since the last was taken, so
// it joins the history as a read that lasted that long. The wait that its end cuts short joins it too.
func (l *Load) watch(key record.Key, until time.Duration) {
	now, ended := l.Clock.Elapsed(), false
	wait := record.Op{App: key.App, Phase: record.Watched, Class: record.Read, Due: now, Start: now, Steps: []record.Step{{Kind: string(client.OpGet), Key: key}}}
	endWait := func(outcome record.Outcome, results ...record.Result) {
		wait.Request, wait.End, wait.Outcome, wait.Results = l.next(), l.Clock.Elapsed(), outcome, results
		l.Recorder.Op(&wait, l.key(key).sampled)
		wait.Due, wait.Start = wait.End, wait.End
	}
	cancel := l.Watch(l.key(key).name, func(state client.Result, err error) {
		if ended || l.terminated {
			return
		}
		if err != nil {
			l.Recorder.Problem("app %d's watch of %s failed: %v", l.App, l.key(key).name, err)
			return
		}
		endWait(record.OK, resultOf(&wait.Steps[0], &state))
		if wait.Told, wait.ToldVersion = true, 0; state.Found {
			wait.ToldVersion = state.Version
		}
	})
	l.at(until, func() {
		ended = true
		cancel()
		endWait(record.Abandoned)
	})
}
