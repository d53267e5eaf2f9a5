//go:build !linux

package proc

import (
	"errors"
	"math"
	"os"
	"os/exec"
	"time"
)

// Tie refuses, so no child is ever started and the rest have nothing to do.
func Tie(*exec.Cmd) error { return errors.New("real runs need Linux; `ringlab sim` works anywhere") }

func Freeze(*os.Process)      {}
func Thaw(*os.Process)        {}
func CPU() time.Duration      { return 0 }
func Memory(int) uint64       { return 0 }
func MaxFiles() uint64        { return math.MaxUint64 }
func Nice(*os.Process, int)   {}
func FreeMemory() uint64      { return 0 }
func HostTime() Ticks         { return Ticks{} }
func CoreWait() time.Duration { return 0 }
