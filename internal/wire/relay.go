package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Envelope

// Envelope carries one sealed packet to a relay, or from one. The relay cannot open it.
type Envelope struct {
	// Passed is set by the relay.
	Passed bool
	// Far is whom the packet is for, and once passed whom it is from. Link is the relay's number for a client, and 0 for a peer.
	Far  Key
	Link uint64
	// Class is the priority that the sender asks for.
	Class  uint8
	Packet []byte
	// Note is not sent. It stands for the packet in the simulator.
	Note any `msg:"-"`
}

func init() { register(132, &Envelope{}) }
