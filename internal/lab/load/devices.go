package load

import (
	"github.com/lanternfield/ringcohort/internal/host"
)

// device is a device whose app is open.
type device struct {
	client   Client
	exit     func()
	requests int
	closing  host.Timer
}

// openDevice gives a device's client for one request. Once it has been idle for a time, its app is
// closed, as a phone would close it, and forgets all that it learned.
func (l *Load) openDevice(n int) (via Client, done func(), err error) {
	d := l.devices[n]
	if d == nil {
		d = &device{}
		if d.client, d.exit, err = l.Device(n); err != nil {
			return nil, nil, err
		}
		l.devices[n] = d
	}
	if d.closing != nil {
		d.closing.Stop()
	}
	d.requests++
	return d.client, func() {
		d.requests--
		if d.requests == 0 {
			d.closing = l.Clock.After(l.Plan.Devices.Idle.Duration, func() { l.closeDevice(n) })
		}
	}, nil
}

func (l *Load) closeDevice(n int) {
	if d := l.devices[n]; d != nil {
		delete(l.devices, n)
		d.exit()
	}
}
