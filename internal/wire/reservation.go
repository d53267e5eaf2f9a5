package wire

import "github.com/lanternfield/ringcohort/internal/ring"

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:65536
//msgp:tuple Reservation Reservations

// ReserveStep says what an OpReserve does to its app's reservation.
type ReserveStep uint32

// The steps.
const (
	// ReserveJoin makes one for the run if there is none. ReserveTake also takes over any other run's.
	ReserveJoin ReserveStep = iota + 1
	ReserveTake
	// ReserveKeep renews one that exists. It raises that to the op's levels, or with none, to an ask that is ripe.
	ReserveKeep
	// ReserveEnd drops it, if it is the run's.
	ReserveEnd
)

const stretchBits, stretches = 3, 8

// Levels has bytes for each eighth of an arc, so that a split can divide them.
type Levels [stretches]int64

// Sum is the whole arc's level.
func (l Levels) Sum() (bytes int64) {
	for _, level := range l {
		bytes += level
	}
	return bytes
}

// StretchOf is the index in an arc's Levels for one of its positions.
func StretchOf(arc ring.Arc, at ring.Position) int { return int(at << arc.Depth >> (64 - stretchBits)) }

// Reservation is room that an import holds for its app in an arc.
type Reservation struct {
	App ID
	Run uint64
	// Levels are granted. Asked are zero, or have waited since Since.
	Levels, Asked  Levels
	Since, Renewed Time
}

// Reservations are those of an arc of the given depth.
type Reservations struct {
	Depth uint8
	List  []Reservation
}
