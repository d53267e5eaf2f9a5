package client

import (
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// Saved ids must keep their meaning, which these patterns gave them.
func TestAnIDIsReadAsItsPatternSays(t *testing.T) {
	dated := regexp.MustCompile(`(?s)^rc(-?\d{1,19})~([0-9a-f]{32}.*)$`)
	members := regexp.MustCompile(`^[0-9a-f]{32}~m([0-9a-f]{16})`)
	nearly := rapid.StringMatching(`rc?[-+]?(0{18})?[0-9_]{0,3}~[0a]{31}[0aG]?(~m0{15}[01G]?)?[~\nx]{0,2}`)
	for range 20 {
		rapid.Check(t, func(t *rapid.T) {
			text := nearly.Draw(t, "id")
			id, parts := parseID(text), dated.FindStringSubmatch(text)
			if require.Equal(t, parts != nil, id.date != nil); parts == nil {
				require.Equal(t, text, id.name)
				return
			}
			ms, _ := strconv.ParseInt(parts[1], 10, 64)
			require.EqualValues(t, ms, id.date.Fix())
			require.Equal(t, parts[2], id.name)
			sender := members.FindStringSubmatch(id.name)
			require.Equal(t, sender != nil && sender[1] != "0000000000000000", id.checkSender(0) != nil)
		})
	}
}
