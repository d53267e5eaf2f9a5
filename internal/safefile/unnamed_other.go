//go:build !linux || android

package safefile

import (
	"errors"
	"os"
)

func openUnnamed(string) *os.File { return nil }

func nameUnnamed(*os.File, string) error { return errors.ErrUnsupported }

func isMounted(string) bool { return false }
