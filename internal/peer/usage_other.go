//go:build !unix

package peer

import (
	"io/fs"
)

// ProcessUsage is unknown here.
func ProcessUsage() Usage { return Usage{} }

func takenBytes(info fs.FileInfo) uint64 { return uint64(info.Size()) }
