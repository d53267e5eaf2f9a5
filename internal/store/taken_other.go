//go:build !unix

package store

import "io/fs"

func takenBytes(info fs.FileInfo) uint64 { return uint64(info.Size()) }
