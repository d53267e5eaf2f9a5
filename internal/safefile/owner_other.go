//go:build !unix

package safefile

import (
	"io/fs"
	"os"
)

// Adopt does nothing on Windows, where a new file inherits its directory's access list.
func Adopt(string) error { return nil }

func inheritOwner(*os.File, string, fs.FileInfo, fs.FileMode) error { return nil }

func mayFollow(_, _ string) bool { return true }

func checkPrivate(*os.File, string) error { return nil }
