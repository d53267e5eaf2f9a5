//go:build !cgo || !linux || android

package peer

func returnLargeBlocks() {}
