package plan

import (
	"math"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

// Device is one of an app's many small clients. Clients are numbered with the apps' own first, and
// then the devices.
type Device struct {
	App         int
	Class       *scenario.Class
	ClockOffset time.Duration
	Network
	// Page is set for a web page. In a real run it shakes hands as a page does, but over bare TCP.
	Page bool
}

// Device finds a device by its number among the clients.
func (p *Plan) Device(client int) *Device { return &p.devices[client-len(p.Clients)] }

// ClientCount is how many apps and devices there are.
func (p *Plan) ClientCount() int { return len(p.Clients) + len(p.devices) }

// ClientNetwork is an app's or a device's. Any other client has an open one.
func (p *Plan) ClientNetwork(client int) Network {
	switch {
	case client < len(p.Clients):
		return p.Clients[client].Network
	case client < p.ClientCount():
		return p.Device(client).Network
	}
	return Network{}
}

func (p *Plan) addDevices() {
	if p.Devices.Share == 0 {
		return
	}
	random := p.Rand("devices", 0)
	for i := range p.Clients {
		app := &p.Clients[i]
		app.FirstDevice = p.ClientCount()
		app.Devices = max(1, int(math.Round(p.Devices.PerPeer*float64(p.Peers)*app.Share)))
		for range app.Devices {
			n := len(p.devices)
			class := &p.Classes[p.ClassIndex(p.Devices.Classes[n%len(p.Devices.Classes)])]
			d := Device{App: i, Class: class, ClockOffset: clockOffset(class, random), Network: p.networkOf(n, class.NAT, class.Mapping)}
			if among(n, p.Devices.Pages, math.Sqrt(5)) {
				d.Page, d.NoUDP = true, true
			}
			p.devices = append(p.devices, d)
		}
	}
}
