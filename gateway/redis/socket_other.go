//go:build !linux

package redis

import "net"

func socketOf(net.Conn) socket { return socket{} }
