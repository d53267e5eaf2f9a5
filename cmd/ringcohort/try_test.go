package main

import (
	"fmt"
	"strings"
)

// try runs a command that may fail, and reports whether it exited 0.
func (t terminal) try(format string, args ...any) (out string, ok bool) {
	raw, err := t.command(fmt.Sprintf(format, args...)).CombinedOutput()
	return strings.TrimSpace(string(raw)), err == nil
}
