package client

import "time"

// pageSize keeps a reader's pages to what its line carries in a timeout.
type pageSize struct{ halvings int }

func (s *pageSize) limit() int { return MaxPageItems >> s.halvings }

// fit takes the time of one page. A small one that was quick shows little, unless it was full.
func (s *pageSize) fit(took, timeout time.Duration, full bool) {
	const afterTimeout, toOneKey = 4, 9
	if took >= timeout {
		s.halvings = min(s.halvings+afterTimeout, toOneKey)
	} else if full && took < timeout/4 {
		s.halvings = max(s.halvings-1, 0)
	}
}
