//go:build !linux

package nap

// SlackenPeer does nothing, since only Linux has timer slack.
func SlackenPeer() {}
