package backup

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

func TestALineThatCannotBeKeptWholeSaysWhy(t *testing.T) {
	for line, why := range map[string]string{
		`{"key":"x","number":1,"author":"0123456789abcdef"}`:              `"author"`,
		`{"key":"x","items":[],"author":"0123456789abcdef"}`:              `"author"`,
		`{"key":"x","items":[{"id":"7","value":"v"}]}`:                    `"id"`,
		`{"key":"x","value":"v","expires_at":"2030-03-04 05:06:07Z"}`:     "RFC 3339",
		`{"key":"x","value":"v","expires_at":"2030-03-04T05:06:07+0000"}`: "RFC 3339",
	} {
		_, err := load(t, &wholetest.Memory{}, line+"\n", false)
		assert.ErrorContains(t, err, why, line)
	}
}

func TestNoFieldOfAMembersRecordIsDroppedInSilence(t *testing.T) {
	t.Parallel()
	b := newTimeBank(t, 2)
	b.pay(t, 0, 1, 5)
	exported := b.text(t)
	for _, known := range []string{`\"amount\":`, `\"address\":`, `\"credit_limit\":`, `\"right\":\"account`} {
		require.Contains(t, exported, known)
		edited := strings.Replace(exported, known, `\"note\":\"lawn\",`+known, 1)
		_, err := Import{Client: b.backups, Replace: true, Edited: true, Progress: quiet}.Run(t.Context(), strings.NewReader(edited))
		assert.ErrorContains(t, err, `unknown field "note"`, known)
	}
}
