package peertest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"
)

// Ports are handed out in blocks, below those that the kernel gives to outgoing connections.
const firstPort, blockSize, blocks = 20000, 40, 300

// claims keep their listeners from being collected, which would close them.
var claims sync.Map

// FreePorts gives the first of n loopback ports in a row, for TCP and UDP. No other caller, in any
// process, gets them while this process lives, because it listens on the port before them.
func FreePorts(n int) (first int) {
	first, claim := claimPorts(n)
	claims.Store(first, claim)
	return first
}

// claimPorts keeps other callers from the ports until claim is closed.
func claimPorts(n int) (first int, claim net.Listener) {
	if n >= blockSize {
		panic(fmt.Sprintf("a test can have at most %d ports in a row", blockSize-1))
	}
	for _, block := range rand.Perm(blocks) {
		port := firstPort + block*blockSize
		claim, err := net.Listen("tcp", loopback(port))
		if err != nil {
			continue
		}
		if unused(port+1, n) {
			return port + 1, claim
		}
		claim.Close()
	}
	panic("every block of ports is taken")
}

func unused(first, n int) bool {
	syscall.ForkLock.RLock() // or a child could keep the sockets that are tried here
	defer syscall.ForkLock.RUnlock()
	for port := first; port < first+n; port++ {
		listener, err := net.Listen("tcp", loopback(port))
		if err != nil {
			return false
		}
		listener.Close()
		socket, err := net.ListenPacket("udp", loopback(port))
		if err != nil {
			return false
		}
		socket.Close()
	}
	return true
}

// onceFree waits for a port that this process has just closed. A child that another test is starting
// keeps a copy of every socket until its program is loaded.
func onceFree[T any](listen func(string) (T, error), addr string) (T, error) {
	for end := time.Now().Add(5 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		if socket, err := listen(addr); !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(end) {
			return socket, err
		}
	}
}

func loopback(port int) string { return fmt.Sprint("127.0.0.1:", port) }
