package wire

import "github.com/lanternfield/ringcohort/internal/ring"

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:4096
//msgp:replace ring.Position with:uint64
//msgp:tuple Packet Postponed AskLast

// PacketKind says what a Packet is for, and so which way it travels.
type PacketKind uint8

// The kinds of packet. A client sends the first two, and a peer the others.
const (
	// PacketRequest carries a part of a client's message.
	PacketRequest PacketKind = iota + 1
	// PacketEcho returns a token, which proves that the client receives at its address.
	PacketEcho
	// PacketAck says that the request Serial has arrived whole.
	PacketAck
	// PacketReply carries a part of a peer's message.
	PacketReply
	// PacketSummons asks the client to connect, since a reply needs a link.
	PacketSummons
)

// Packet is the contents of one datagram.
type Packet struct {
	Kind PacketKind
	// Run names one run of the client, in both directions, since many may share a key.
	Run uint64
	// Token is what the peer drew for the client's address.
	Token uint64
	// Grant is the sender's. A peer leaves it out once its token has come back.
	Grant *Grant
	// Serial numbers the sender's messages, which are cut into equal parts. Those after the
	// message's own are parity.
	Serial uint64
	Bytes  uint16
	Part   uint8
	Data   Blob
	// Padding pays for a reply to an address that is not proved.
	Padding Blob
}

// Postponed is a vote that would have put an intent on a much-read key.
type Postponed struct {
	Body Hash
	At   ring.Position
	// Reads is how often the key is read in a second.
	Reads uint32
}

// AskLast is a coordinator's unproved word that it has dropped some votes, and wants them again
// with the other arcs' yeses. It takes each of them the second time, with or without.
type AskLast struct {
	Requests []Postponed
}

func init() {
	register(100, &Packet{})
	register(101, &AskLast{})
}
