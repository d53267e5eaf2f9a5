//go:build !unix

package console

import (
	"os"
	"syscall"
)

var terminalSignals = []os.Signal{syscall.SIGPIPE}
