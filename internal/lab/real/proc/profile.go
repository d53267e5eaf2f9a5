package proc

import (
	"errors"
	"os"
	"runtime/pprof"
)

// Profile writes this process's CPU profile to a file, until stop is called.
func Profile(path string) (stop func(), err error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() {
		pprof.StopCPUProfile()
		file.Close()
	}, nil
}
