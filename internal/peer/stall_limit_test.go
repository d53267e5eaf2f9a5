//go:build !race

package peer_test

import "time"

const stallLimit = 5 * time.Second
