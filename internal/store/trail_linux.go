package store

import (
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A backup that is written into the mark keeps that file's birth, and can set its bytes, times and attributes' values.
// But it leaves an attribute whose name it lacks. So the mark's number is also the name of one, its trail.
// That needs no sync, and no error matters: a trail that is missing or lower accuses nobody.

const trailPrefix = "user.ringcohort.synced."

func moveTrail(fd uintptr, from, to uint64) {
	if from != to && unix.Fsetxattr(int(fd), trailPrefix+strconv.FormatUint(to, 10), nil, 0) == nil {
		_ = unix.Fremovexattr(int(fd), trailPrefix+strconv.FormatUint(from, 10))
	}
}

// trailOf gives the highest, since a restore may have added its own.
func trailOf(fd uintptr) (highest uint64) {
	names := make([]byte, 64<<10) // the most that Linux lists
	size, _ := unix.Flistxattr(int(fd), names)
	for name := range strings.SplitSeq(string(names[:max(size, 0)]), "\x00") {
		if digits, ok := strings.CutPrefix(name, trailPrefix); ok {
			if number, err := strconv.ParseUint(digits, 10, 64); err == nil {
				highest = max(highest, number)
			}
		}
	}
	return highest
}
