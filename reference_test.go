package ringcohort_test

import (
	"os/exec"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

// Another module cannot import internal/identity, so nil is the only Scheme that it can pass.
func TestAnotherModuleCanMakeADeviceFile(t *testing.T) {
	device := reflect.ValueOf(peertest.Start(t, peertest.Config{}).App).MethodByName("Device")
	var arguments []reflect.Value
	for i := range device.Type().NumIn() {
		arguments = append(arguments, reflect.Zero(device.Type().In(i)))
	}
	require.NotPanics(t, func() { assert.Nil(t, device.Call(arguments)[1].Interface()) })
}

// docs/apps/go-client.md says that this command has the reference.
func TestGoDocShowsTheFieldsOfATransaction(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), "go", "doc", "-all", ".").Output()
	require.NoError(t, err)
	for _, field := range []string{"Checks", "Amount", "AbsentSince", "Items"} {
		assert.True(t, strings.Contains(string(out), field), "%s is not shown", field)
	}
}
