package overlay

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// DownFor is how long a peer has been down, or 0 if it is not.
func (o *Overlay) DownFor(id wire.Key) time.Duration { return o.timeIn(down, id) }
