// Command trips counts the round trips of first writes among 4,096 simulated arcs of four voters.
//
//	go run ./experiments/tail/trips -seed 1
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/cachedir"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/genesis"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const roundTrip = 80 * time.Millisecond

func main() {
	seed, arcs := flag.Uint64("seed", 1, "the run's seed"), flag.Uint("arcs", 4096, "the number of arcs")
	flag.Parse()
	r, err := simring.New(simring.Config{
		World: sim.Config{Seed: *seed}, Peers: simring.Servers(int(*arcs / 4)), Arcs: *arcs, Settings: wire.Settings{Voters: 4, ArcPeers: 1000},
	})
	check(err)
	r.Run(time.Minute) // the founding then dates no write
	folder, err := os.MkdirTemp("", "trips")
	check(err)
	defer os.RemoveAll(folder)
	office, trips := r.Connect(r.Genesis.AppWithEntries("shop"), sim.HostConfig{}), map[string][]float64{}
	write := func(kind string, device *simring.App, key string) {
		call := device.Go(client.Txn{Ops: []client.Op{{Kind: client.OpAdd, Key: key, Amount: 1}}})
		_, err := call.Wait()
		check(err)
		trips[kind] = append(trips[kind], float64(call.Took)/float64(roundTrip))
	}
	for i := range 7 {
		key, paged := fmt.Sprint("key", i), fmt.Sprint("paged", i)
		file := *office.File
		file.Entries = genesis.DeviceEntries(office.File, i+1)
		write("", office, key)
		write("", office, paged)
		write("page", r.Connect(&file, sim.HostConfig{Page: true, BlocksUDP: true}), paged)
		for _, kind := range []string{"new phone", "phone that ran before"} {
			phone, store := r.Connect(&file, sim.HostConfig{}), cachedir.Open(fmt.Sprint(folder, "/", i))
			phone.Client.UseStore(store)
			write(kind, phone, key)
			phone.Process().Exit()
			store.Flush()
		}
	}
	for _, kind := range []string{"new phone", "phone that ran before", "page"} {
		all := slices.Sorted(slices.Values(trips[kind]))
		fmt.Printf("%s: least %.1f, median %.1f, most %.1f\n", kind, all[0], all[len(all)/2], all[len(all)-1])
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
