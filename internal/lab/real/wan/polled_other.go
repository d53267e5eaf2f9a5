//go:build !linux

package wan

import (
	"io"
	"time"

	"github.com/lanternfield/ringcohort/internal/transport"
)

func pollEvery(conn transport.PacketConn, _ time.Duration) io.Closer { return conn }
