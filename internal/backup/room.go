package backup

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/nap"
	"github.com/lanternfield/ringcohort/internal/txn"
)

// Arcs remember each write for a while, and for a small key that takes more room than the key. So an app
// that filled its quota over months cannot be written again in one go.
const (
	roomPoll = time.Minute
	// roomPatience lets a write lose the room of one whole round of forgetting to its neighbours.
	roomPatience = 4 * time.Hour
	// loanTries bounds the timeouts that one write may spend on gathering room from other arcs.
	loanTries = 100
)

// patient is a Client whose writes wait until arcs have forgotten enough earlier ones, or lent enough room.
type patient struct {
	Client
	waiting func()
}

func (p patient) Do(ctx context.Context, t ringcohort.Txn) (ringcohort.Reply, error) {
	for waited := time.Duration(0); ; waited += roomPoll {
		reply, err := p.borrowing(ctx, client.Restoring(t))
		if !errors.Is(err, ringcohort.ErrFull) || !txn.FullOfRequests(err.Error()) || waited >= roomPatience {
			return reply, err
		}
		if p.waiting != nil {
			p.waiting()
		}
		if !nap.Pause(ctx, roomPoll) {
			return reply, err
		}
	}
}

// borrowing sends a write again if it ended before its loans had come. Nothing of it was applied then.
func (p patient) borrowing(ctx context.Context, t ringcohort.Txn) (ringcohort.Reply, error) {
	for tries := 1; ; tries++ {
		reply, err := p.Client.Do(ctx, t)
		if !stillBorrowing(err) || tries == loanTries {
			return reply, err
		}
	}
}

func stillBorrowing(err error) bool {
	return errors.Is(err, ringcohort.ErrUnavailable) && strings.Contains(err.Error(), txn.StillBorrowing)
}
