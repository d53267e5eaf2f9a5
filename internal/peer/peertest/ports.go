package peertest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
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

func loopback(port int) string { return fmt.Sprint("127.0.0.1:", port) }
