package sim

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
	"testing"
)

const shiftVariable = "RINGCOHORT_TEST_SHIFT"

// Shift is added to the seed of every world in a test, to show whether the test holds only on its
// own seed. It comes from RINGCOHORT_TEST_SHIFT, and is 0 outside tests, where a seed names its run.
// It is off so that a test's result repeats. Turn it on to try a new or changed test; the gain was not measured. See
// journal/second-reading-holdings.md.
var Shift = func() uint64 {
	if !testing.Testing() {
		return 0
	}
	shift, err := strconv.ParseUint(cmp.Or(os.Getenv(shiftVariable), "0"), 10, 64)
	if err != nil {
		panic(fmt.Sprintf("%s must be a whole number: %v", shiftVariable, err))
	}
	return shift
}()
