package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:tuple Pin Pins

// PinPhase is how far a Pin has come. An OpPin asks for one in its Limit, and its result has one in its Number.
type PinPhase uint8

// The phases, in order.
const (
	// PinDraining holds the app's new writes back while its intents end.
	PinDraining PinPhase = iota + 1
	// PinHeld has fixed its state, and still holds writes back.
	PinHeld
	// PinReleased lets writes go on, and can be read.
	PinReleased
	// PinEnded only waits to be swept.
	PinEnded
)

// Pin is one app's state in one arc, kept as it was for a reader of many pages.
type Pin struct {
	// ID is the reader's choice.
	ID    uint64
	Phase PinPhase
	// Depth is that of the arc that made it.
	Depth uint8
	// Stamp is above every version and item id in the state. It is 0 until the state is fixed.
	Stamp uint64
	// Began and Height are of the block that made it.
	Began  Time
	Height uint64
	// HoldEnds is when writes go on even if it has not been released.
	HoldEnds Time
	// Quota is the app's in this arc, or 0. Bytes is what has been kept.
	Quota, Bytes int64
	// Cursor is the stored key of an intent. None before it is a write of the app's.
	Cursor string
}

// Pins is an app's pins in one arc, oldest first.
type Pins struct {
	List []Pin
}
