// Voter runs blocks of puts on a real store, as one voter beside etcd does, with no signatures and no network.
// It shows what a put costs as request ids pile up.
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"syscall"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/store"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var (
	dir      = flag.String("dir", "", "where the store goes")
	millions = flag.Int("millions", 12, "puts")
	memory   = flag.Uint64("memory", 256, "the store's, in MiB")
	profile  = flag.String("profile", "", "a file for a CPU profile of the last million")
)

const perBlock, keptBlocks = 1000, 32

// stillHost never fires, so staged changes settle only by their size.
type stillHost struct{ host.Host }

func (stillHost) Elapsed() time.Duration                 { return 0 }
func (stillHost) After(time.Duration, func()) host.Timer { return stillHost{} }
func (stillHost) Stop()                                  {}

func blockKey(height uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte("cccccccccccccccccc"), height)
}

func usage() (cpu time.Duration, written int64) {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // it cannot fail
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), u.Oublock * 512
}

func main() {
	flag.Parse()
	s, err := store.Open(store.Config{Dir: *dir, MemoryBytes: *memory << 20, MostlyAbsent: txn.MemoPrefix, Post: func(call func()) { call() }})
	if err != nil {
		log.Fatal(err)
	}
	disk, random := kv.NewLazy(stillHost{}, s, s.StagedBytes()), rand.NewChaCha8([32]byte{})
	keys := rand.NewZipf(rand.New(random), 1.01, 1, 100_000)
	at := txn.Context{Rules: lineage.Rules, Time: 1_800_000_000_000, Began: 1_800_000_000_000}
	for million := 1; million <= *millions; million++ {
		if million == *millions && *profile != "" {
			file, err := os.Create(*profile)
			if err != nil || pprof.StartCPUProfile(file) != nil {
				log.Fatal("cannot profile: ", err)
			}
		}
		cpu, written := usage()
		for range 1_000_000 / perBlock {
			at.Height, at.Time = at.Height+1, at.Time+30
			txns, values := make([]wire.Txn, perBlock), make([]byte, perBlock*350)
			for i := range txns {
				op := wire.Op{Kind: wire.OpPut, Label: values[i*350:][:50], Value: values[i*350+50:][:297], Amount: 1}
				binary.BigEndian.PutUint64(op.Name.Group[:], keys.Uint64())
				txns[i] = wire.Txn{Born: at.Time, Deadline: at.Time + 5000, Ops: []wire.Op{op}}
				_, _ = random.Read(txns[i].ID[:]) // it never fails
			}
			disk.WriteAhead([]kv.Change{{Key: blockKey(at.Height), Value: make([]byte, perBlock*450)}})
			layer := kv.NewLayer(disk)
			at.Tally = txn.Execute(layer, at, []wire.Entry{{Step: wire.StepVote, Signed: wire.Signed{Txns: txns}}}).Tally
			if disk.Stage(layer); at.Height%keptBlocks == 0 {
				disk.Write(nil, kv.Range{Start: blockKey(0), End: blockKey(at.Height - keptBlocks)})
			}
			disk.AfterSync(func() {})
		}
		cpuAfter, writtenAfter := usage()
		fmt.Printf("million=%d us_per_put=%.1f written_per_put=%d arc_mb=%d\n", million, (cpuAfter - cpu).Seconds(), (writtenAfter-written)/1e6, at.Tally.Bytes/1e6)
	}
	pprof.StopCPUProfile()
}
