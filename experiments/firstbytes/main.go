// Command firstbytes times how soon Chromium gets a door's answer to bytes that ride in the URL. All is on loopback, behind a delay.
package main

import (
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"time"

	"github.com/lanternfield/ringcohort/internal/door"
	"github.com/lanternfield/ringcohort/internal/transport"
)

const roundTrip = 400 * time.Millisecond // long, so that a busy machine does not show

const page = `<script type="module">
const hashes = %s.map(h => ({algorithm: "sha-256", value: new Uint8Array(h)}));
const ports = %s, lines = [];
for (const bytes of [100, 1500, 3000, 6000]) {
  const trips = [];
  for (let i = 0; i < 5; i++) {
    const first = crypto.getRandomValues(new Uint8Array(bytes)), began = performance.now();
    const hex = Array.from(first, b => b.toString(16).padStart(2, "0")).join("");
    try {
      const t = new WebTransport("https://127.0.0.1:" + ports.pop() + "%s?" + hex, {serverCertificateHashes: hashes});
      const stream = (await t.incomingBidirectionalStreams.getReader().read()).value;
      await stream.readable.getReader().read();
      trips.push(((performance.now() - began) / %d).toFixed(2));
      t.close();
    } catch (e) { trips.push(String(e)); }
  }
  lines.push(bytes + " bytes: round trips " + trips.sort().join(" "));
}
await fetch("/done", {method: "POST", body: lines.join("\n")});
</script>`

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

// line runs what it is given in order, half a round trip later.
func line() func(func()) {
	type item struct {
		due time.Time
		act func()
	}
	queue := make(chan item, 1024)
	go func() {
		for i := range queue {
			time.Sleep(time.Until(i.due))
			i.act()
		}
	}()
	return func(act func()) { queue <- item{time.Now().Add(roundTrip / 2), act} }
}

func openDoor() (port int) {
	socket, in, out := must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})), line(), line()
	d := door.New(transport.DoorFrame{
		Handshakes: 256, Grace: 5 * time.Second, Timeout: 10 * time.Second, WindowBytes: 256 << 10, GrowthBytes: 1 << 20,
		SendPacket: func(data []byte, to netip.AddrPort) {
			data = append([]byte(nil), data...)
			out(func() { _, _ = socket.WriteToUDPAddrPort(data, to) })
		},
	})
	go func() {
		for {
			data := make([]byte, 2048)
			if n, from, err := socket.ReadFromUDPAddrPort(data); err == nil {
				in(func() { d.TakePacket(data[:n], from) })
			}
		}
	}()
	go func() {
		for {
			_, _ = must(d.Accept()).Write([]byte("answer"))
		}
	}()
	return socket.LocalAddr().(*net.UDPAddr).Port
}

func main() {
	var ports []int
	for range 20 {
		ports = append(ports, openDoor())
	}
	done, site := make(chan []byte), must(net.Listen("tcp", "127.0.0.1:0"))
	http.HandleFunc("/done", func(_ http.ResponseWriter, r *http.Request) { done <- must(io.ReadAll(r.Body)) })
	http.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, "<!doctype html>"+page, must(json.Marshal(door.Hashes(time.Now()))), must(json.Marshal(ports)), door.Path, roundTrip.Milliseconds())
	})
	go func() { log.Fatal(http.Serve(site, nil)) }()
	home := must(os.MkdirTemp("", "firstbytes"))
	defer os.RemoveAll(home)
	args := []string{"--headless", "--disable-gpu", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir=" + home, "http://" + site.Addr().String()}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox")
	}
	browser := exec.Command("chromium", args...)
	must(0, browser.Start())
	select {
	case lines := <-done:
		fmt.Printf("%s\n", lines)
	case <-time.After(90 * time.Second):
		fmt.Println("the page did not finish")
	}
	_ = browser.Process.Signal(os.Interrupt)
	_ = browser.Wait()
}
