package client

import "time"

// pageSize keeps a reader's pages to what its line carries in a timeout.
type pageSize struct {
	halvings int
	// slow counts the full pages of this size that came in time, but not quickly.
	slow int
}

func (s *pageSize) limit() int { return MaxPageItems >> s.halvings }

// fit takes the time of one page. A small one that was quick shows little, unless it was full.
// Slow ones may be slow by their round trip alone, so a larger page is tried after some of those too.
func (s *pageSize) fit(took, timeout time.Duration, full bool) {
	const afterTimeout, toOneKey, slowBeforeGrowing = 4, 9, 8
	if took >= timeout {
		*s = pageSize{halvings: min(s.halvings+afterTimeout, toOneKey)}
	} else if full && s.halvings > 0 {
		if s.slow++; took < timeout/4 || s.slow == slowBeforeGrowing {
			*s = pageSize{halvings: s.halvings - 1}
		}
	}
}
