package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

// "why?not" is refused so that it is not taken for "why". So must "why?" be, unless it is taken whole.
func TestAKeyThatEndsInAQuestionMarkIsNotTakenForAnother(t *testing.T) {
	c := serve(t, wholetest.Ring(t))
	for _, method := range []string{"PUT", "DELETE"} {
		c.expect(204, "PUT", "/v1/keys/why", "keep")
		c.open(method, "/v1/keys/why?", "").Body.Close()
		got, _ := c.expect(200, "GET", "/v1/keys/why", "")
		require.Equal(t, "keep", got, "after a %s of why?", method)
	}
}
