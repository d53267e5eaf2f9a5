package peer

import "github.com/lanternfield/ringcohort/internal/kv"

// FillLog asks for a sync on the loop, and writes until the store needs a new log.
func (p *Peer) FillLog() {
	p.loop.Call(func() {
		p.disk.Write([]kv.Change{{Key: []byte("d\xff")}})
		p.disk.AfterSync(func() {})
		for range 200 {
			p.disk.Write([]kv.Change{{Key: []byte("d\xff"), Value: make([]byte, 100<<10)}})
		}
	})
}

func (p *Peer) DiskHangs() bool { return p.disk.Hung() != nil }

// RunAndStopInTime is Run without its claims on the process.
var RunAndStopInTime = runAndStopInTime
