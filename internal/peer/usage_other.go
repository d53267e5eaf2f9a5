//go:build !unix

package peer

// ProcessUsage is unknown here.
func ProcessUsage() Usage { return Usage{} }
