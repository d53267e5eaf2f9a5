//go:build !(linux && !android && (amd64 || arm64))

package logfs

import "github.com/cockroachdb/pebble/v2/vfs"

func direct(file vfs.File) vfs.File { return file }
