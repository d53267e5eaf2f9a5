package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Heartbeat RoomAsk RoomAnswer UplinkProbe SlowLine Late

// Heartbeat is a coordinator's sign of life, or with Ask a voter's request for one.
type Heartbeat struct {
	Cohort Hash
	Ask    bool
	// Long, if it is set, is the size of the next message, which will take a while to arrive.
	Long uint32
}

// RoomAsk is a coordinator's question whether a voter could carry the role.
type RoomAsk struct {
	Cohort Hash
	// Load is the bytes a second that the arc sends, by which it would share an uplink with the rest of a load.
	Load uint64
	// BytesPerSecond is the share of an uplink that it must get, and LateMicros how late its timers may ring.
	BytesPerSecond uint64
	LateMicros     uint32
}

// RoomAnswer says only yes or no to the role, so that no voter can outbid a nearer one.
type RoomAnswer struct {
	Cohort Hash
	// Spare is the bytes a second that its own roles leave of its uplink, in which it could pass proposals on.
	Spare uint64
	Yes   bool
}

// UplinkProbe is one of a burst that times its sender's uplink. It is sent back as an Echo, with no padding.
type UplinkProbe struct {
	Cohort  Hash
	Burst   uint32
	Echo    bool
	Padding Blob
}

// SlowLine is a voter's word that its uplink carries only so much, which is little for the arc's load.
type SlowLine struct {
	Cohort         Hash
	BytesPerSecond uint64
}

// Late is a coordinator's word of how late its timers have been.
type Late struct {
	Cohort Hash
	Millis uint8
}

func (m *Late) about() Hash        { return m.Cohort }
func (m *SlowLine) about() Hash    { return m.Cohort }
func (m *Heartbeat) about() Hash   { return m.Cohort }
func (m *RoomAsk) about() Hash     { return m.Cohort }
func (m *RoomAnswer) about() Hash  { return m.Cohort }
func (m *UplinkProbe) about() Hash { return m.Cohort }

func init() {
	register(162, &Heartbeat{})
	if inPage {
		return
	}
	register(163, &RoomAsk{})
	register(164, &RoomAnswer{})
	register(165, &UplinkProbe{})
	register(110, &SlowLine{})
	register(19, &Late{})
}
