//go:build ignore

// Command delayline stands for a real network between the processes of one machine: it holds each packet of a
// TUN device for 40 to 45 ms, loses 1%, and gives the rest back. Run it only through network.sh, in a network of its own.
package main

import (
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

func main() {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK, 0)
	if err != nil {
		log.Fatal(err)
	}
	request, _ := unix.NewIfreq(os.Args[1])
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		log.Fatal(err)
	}
	var due [64][][]byte // by the millisecond
	buffer, began := make([]byte, 2048), time.Now()
	for tick := 0; ; tick++ {
		time.Sleep(time.Until(began.Add(time.Duration(tick) * time.Millisecond)))
		for _, packet := range due[tick%len(due)] {
			_, _ = unix.Write(fd, packet)
		}
		due[tick%len(due)] = nil
		for n, err := unix.Read(fd, buffer); err == nil; n, err = unix.Read(fd, buffer) {
			if at := (tick + 40 + rand.N(5)) % len(due); rand.N(100) > 0 {
				due[at] = append(due[at], slices.Clone(buffer[:n]))
			}
		}
	}
}
