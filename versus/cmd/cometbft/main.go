// Cometbft is a CometBFT validator with the example kvstore, tuned for throughput on one machine.
// It listens only where it is told to, and dials only the peers that it is given.
package main

import (
	"log"
	"os"
	"time"

	"github.com/alecthomas/kong"
	"github.com/cometbft/cometbft/config"
	cometlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/node"
)

type flags struct {
	Home   string `required:"" help:"The directory with its keys and the genesis file."`
	Listen string `required:"" help:"The address for other validators."`
	RPC    string `required:"" help:"The address for clients."`
	Peers  string `help:"Validators to dial, as ID@ADDR,ID@ADDR."`
	// Gossip gave 3,075 writes a second against 1,732 with 1,024 in flight, and 3,964 against 3,464 with 4,096. It is off only
	// as the flag's zero: the comparison tries both. Turn it on for a run by hand. See journal/versus-method.md.
	Gossip bool `help:"Share transactions before they are proposed."`
	// Quiet, with one thread in place of two, cut a write's CPU time from 617 ms to 210 at 10 a second. It is off because the
	// faster poll suits heavy load. Turn it on for a trickle. See journal/versus-method.md.
	Quiet bool `help:"Poll for news at the default pace, which is slower and costs less when idle."`
}

func main() {
	var f flags
	kong.Parse(&f)
	logger := cometlog.NewFilter(cometlog.NewTMLogger(cometlog.NewSyncWriter(os.Stderr)), cometlog.AllowError())
	validator, err := node.DefaultNewNode(f.config(), logger)
	if err != nil {
		log.Fatal(err)
	}
	if err := validator.Start(); err != nil {
		log.Fatal(err)
	}
	validator.Wait()
}

func (f *flags) config() *config.Config {
	c := config.DefaultConfig().SetRoot(f.Home)
	// The keys are in memory. The synced log and block store are what make a write last.
	c.ProxyApp = "kvstore"
	c.TxIndex.Indexer = "null"
	c.Storage.DiscardABCIResponses = true

	c.RPC.ListenAddress, c.P2P.ListenAddress = "tcp://"+f.RPC, "tcp://"+f.Listen
	c.P2P.PersistentPeers, c.P2P.PexReactor = f.Peers, false
	c.P2P.AddrBookStrict, c.P2P.AllowDuplicateIP = false, true
	c.P2P.FlushThrottleTimeout = time.Millisecond
	c.P2P.SendRate, c.P2P.RecvRate = 200e6, 200e6
	c.P2P.MaxPacketMsgPayloadSize = 32 << 10

	c.Mempool.Size, c.Mempool.CacheSize, c.Mempool.Recheck, c.Mempool.Broadcast = 20_000, 100_000, false, f.Gossip
	c.Consensus.TimeoutCommit, c.Consensus.SkipTimeoutCommit = time.Millisecond, true
	if !f.Quiet {
		c.Consensus.PeerGossipSleepDuration = 5 * time.Millisecond
	}
	// Without gossip, a proposer that waited for transactions would hold up those who have some.
	c.Consensus.CreateEmptyBlocks = !f.Gossip
	return c
}
