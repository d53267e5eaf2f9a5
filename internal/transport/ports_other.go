//go:build !linux

package transport

import "syscall"

func sharePort(string, string, syscall.RawConn) error { return nil }
