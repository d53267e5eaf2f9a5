package safefile

import (
	"cmp"
	"fmt"
	"os"
)

const (
	scratchPrefix = "ringcohort-"
	scratchRemedy = "set TMPDIR to a directory that can be written, and has room for the app's data"
)

// Scratch is private working space that has no name, so nothing is left however the process ends.
// Windows removes the name only at discard.
func Scratch() (file *os.File, discard func(), err error) {
	dirs := []string{os.TempDir()}
	if os.Getenv("TMPDIR") == "" { // a container may have no /tmp, or a read-only one
		dirs = append(dirs, "/var/tmp", ".", "/dev/shm")
	}
	var first error
	for _, dir := range dirs {
		if file, discard, err = scratchIn(dir); err == nil {
			return file, discard, nil
		}
		first = cmp.Or(first, err)
	}
	return nil, nil, fmt.Errorf("cannot make a working file: %w; %s", first, scratchRemedy)
}

func scratchIn(dir string) (*os.File, func(), error) {
	file, err := os.CreateTemp(dir, scratchPrefix)
	if err != nil {
		return nil, nil, err
	}
	discard := func() {
		file.Close()
		os.Remove(file.Name())
	}
	if err := checkPrivate(file, dir); err != nil {
		discard()
		return nil, nil, err
	}
	os.Remove(file.Name())
	return file, discard, nil
}
