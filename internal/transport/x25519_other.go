//go:build !amd64

package transport

import "github.com/oasisprotocol/curve25519-voi/primitives/x25519"

func scalarMult(shared, private, public *[32]byte) { x25519.ScalarMult(shared, private, public) }
