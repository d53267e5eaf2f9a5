package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	rpc "github.com/cometbft/cometbft/rpc/client/http"
	rpctypes "github.com/cometbft/cometbft/rpc/core/types"
	"github.com/cometbft/cometbft/types"
)

const (
	gossipOn  = "mempool gossip on"
	gossipOff = "mempool gossip off"
	// cometConnections are for each validator. A request holds one only until the mempool has it.
	cometConnections = 32
)

var cometProgram = &program{name: "cometbft", dir: "versus", pkg: "./cmd/cometbft", module: "github.com/cometbft/cometbft"}

func cometSystem(name string, validators int) *system {
	return &system{
		name: name, program: cometProgram, putsOnly: true,
		inFlight: []int{1024, 4096, 8192, 16384}, procs: []int{2, 1, 4, 0}, modes: []string{gossipOn, gossipOff},
		start: func(ctx context.Context, _ *bench, c *cluster, s setup) (store, error) {
			addrs, err := startComet(c, validators, s)
			if err != nil {
				return nil, err
			}
			return connectComet(ctx, c, addrs)
		},
	}
}

func startComet(c *cluster, validators int, s setup) (rpcAddrs []string, err error) {
	addrs, err := freeAddrs(2 * validators)
	if err != nil {
		return nil, err
	}
	rpcAddrs, listen := addrs[:validators], addrs[validators:]
	genesis := types.GenesisDoc{ChainID: "versus", GenesisTime: time.Now()}
	var homes []*config.Config
	var peers []string
	for i := range validators {
		home := config.DefaultConfig().SetRoot(filepath.Join(c.dir, strconv.Itoa(i)))
		if err := errors.Join(os.MkdirAll(filepath.Dir(home.GenesisFile()), 0o700), os.MkdirAll(home.DBDir(), 0o700)); err != nil {
			return nil, err
		}
		nodeKey, err := p2p.LoadOrGenNodeKey(home.NodeKeyFile())
		if err != nil {
			return nil, err
		}
		key := privval.LoadOrGenFilePV(home.PrivValidatorKeyFile(), home.PrivValidatorStateFile()).Key
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{Address: key.Address, PubKey: key.PubKey, Power: 1})
		homes, peers = append(homes, home), append(peers, p2p.IDAddressString(nodeKey.ID(), listen[i]))
	}
	for i, home := range homes {
		if err := genesis.SaveAs(home.GenesisFile()); err != nil {
			return nil, err
		}
		others := slices.Concat(peers[:i], peers[i+1:])
		err := c.spawn(nil, "--home", home.RootDir, "--listen", listen[i], "--rpc", rpcAddrs[i],
			"--peers="+strings.Join(others, ","), "--gossip="+strconv.FormatBool(s.Mode == gossipOn), "--quiet="+strconv.FormatBool(s.PerSecond > 0))
		if err != nil {
			return nil, err
		}
	}
	return rpcAddrs, nil
}

// comet hands puts to all the validators, and learns of commits by following the first one's
// blocks. Waiting with broadcast_tx_commit would cost the servers a subscription for each put.
type comet struct {
	validators []*rpc.HTTP
	http       *http.Client
	// waiting has a channel for each transaction in flight, which is closed when it commits.
	waiting sync.Map
	stop    context.CancelFunc
	ended   <-chan struct{}
}

func connectComet(ctx context.Context, c *cluster, addrs []string) (store, error) {
	db := &comet{http: &http.Client{Transport: &http.Transport{MaxConnsPerHost: cometConnections, MaxIdleConnsPerHost: cometConnections}}}
	for _, addr := range addrs {
		validator, err := rpc.NewWithClient("http://"+addr, "/websocket", db.http)
		if err != nil {
			return nil, err
		}
		if err := retry(ctx, func() error { return meshed(ctx, validator, len(addrs)-1) }); err != nil {
			return nil, err
		}
		db.validators = append(db.validators, validator)
	}
	if err := db.validators[0].Start(); err != nil {
		return nil, err
	}
	following, stop := context.WithCancel(c.ctx)
	db.stop, db.ended = stop, following.Done()
	headers, err := db.validators[0].Subscribe(ctx, "versus", types.EventQueryNewBlockHeader.String(), 1024)
	if err != nil {
		db.close()
		return nil, err
	}
	go func() {
		if err := db.follow(following, headers); following.Err() == nil {
			c.end(fmt.Errorf("cannot follow CometBFT's blocks: %w", err))
		}
	}()
	return db, nil
}

// meshed succeeds once a validator is linked to all the others and takes part in agreement.
func meshed(ctx context.Context, validator *rpc.HTTP, others int) error {
	status, err := validator.Status(ctx)
	if err != nil {
		return err
	}
	links, err := validator.NetInfo(ctx)
	if err == nil && (links.NPeers < others || status.SyncInfo.CatchingUp || status.SyncInfo.LatestBlockHeight == 0) {
		err = fmt.Errorf("a validator has %d of its %d links, and is at height %d", links.NPeers, others, status.SyncInfo.LatestBlockHeight)
	}
	return err
}

// follow reads each block once its header's event says that it has been applied.
func (c *comet) follow(ctx context.Context, headers <-chan rpctypes.ResultEvent) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case event := <-headers:
			got, err := c.validators[0].Block(ctx, new(event.Data.(types.EventDataNewBlockHeader).Header.Height))
			if err != nil {
				return err
			}
			for _, tx := range got.Block.Txs {
				if committed, ok := c.waiting.LoadAndDelete(string(tx)); ok {
					close(committed.(chan struct{}))
				}
			}
		}
	}
}

func (c *comet) put(ctx context.Context, worker int, key string, value []byte) error {
	tx, committed := key+"="+string(value), make(chan struct{})
	c.waiting.Store(tx, committed)
	defer c.waiting.Delete(tx)
	if _, err := c.validators[worker%len(c.validators)].BroadcastTxAsync(ctx, types.Tx(tx)); err != nil {
		return err
	}
	select {
	case <-committed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-c.ended:
		return errors.New("the validators have stopped")
	}
}

// get is the word of one validator, so it serves for checking puts but is not measured.
func (c *comet) get(ctx context.Context, _ int, key string) ([]byte, error) {
	got, err := c.validators[0].ABCIQuery(ctx, "", []byte(key))
	if err != nil {
		return nil, err
	}
	return got.Response.Value, nil
}

func (c *comet) close() {
	c.stop()
	_ = c.validators[0].Stop() // fails only if it has stopped
	c.http.CloseIdleConnections()
}
