package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/lanternfield/ringcohort"
)

const (
	timeout      = 3 * time.Second
	bankAccounts = 12
	opening      = 100
)

type step struct {
	F       string // get, put, cas, del, add, append or same
	Key     string
	Value   string `json:",omitempty"`
	Amount  int64  `json:",omitempty"`
	Expect  string `json:",omitempty"` // for cas: the value that was read at Version
	Version uint64 `json:",omitempty"`
}

type result struct {
	Value   string   `json:",omitempty"`
	Number  int64    `json:",omitempty"`
	Version uint64   `json:",omitempty"`
	Item    uint64   `json:",omitempty"`
	Items   []string `json:",omitempty"`
}

// call is one call of the client. It is logged before it starts and again when it returns.
type call struct {
	ID, Kind   string // Kind is reg, count, list, pay, audit, join, twin or tally
	Front      string `json:",omitempty"` // http or redis, if the request was first sent so
	HungUp     bool   `json:",omitempty"` // its gateway was killed
	Outdated   bool   `json:",omitempty"` // its app's release cannot talk to today's
	Try, Side  int
	Steps      []step
	Start, End time.Duration
	Timeout    time.Duration
	Code       string
	Message    string   `json:",omitempty"`
	Retryable  bool     `json:",omitempty"`
	Receipt    string   `json:",omitempty"`
	Results    []result `json:",omitempty"`
	Final      bool     `json:",omitempty"`
}

func (c *call) writes() bool {
	for _, s := range c.Steps {
		if s.F != "get" {
			return true
		}
	}
	return false
}

type recorder struct {
	app  *ringcohort.App
	log  *os.File
	side int
}

func newRecorder(app, history string, side int) *recorder {
	return &recorder{get(ringcohort.LoadApp(app)), get(os.OpenFile(history, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)), side}
}

// padded is a value that depends only on its id. An id that begins with "big" makes one of exactly 1 MiB,
// with "mid" one of 100 kB, which is spread as a parcel, and with "fat" one of 12 kB, which is not.
func padded(id string) []byte {
	value := append([]byte(id+"|"), record(id)...)
	if size := map[string]int{"big": ringcohort.MaxValueBytes, "mid": 100_000, "fat": 12_000}[id[:min(3, len(id))]]; size > 0 {
		rest := make([]byte, size-len(value))
		get(rand.NewChaCha8(sha256.Sum256(value)).Read(rest))
		value = append(value, rest...)
	}
	return value
}

func unpadded(value []byte) string {
	id, _, _ := strings.Cut(string(value), "|")
	if len(value) > 0 && string(value) != string(padded(id)) {
		return fmt.Sprintf("corrupt:%.40q", id)
	}
	return id
}

func resultOf(got ringcohort.Result) result {
	res := result{Value: unpadded(got.Value), Number: got.Number, Version: got.Version, Item: got.Item}
	for _, item := range got.Items {
		res.Items = append(res.Items, string(item.Value))
	}
	if got.More {
		panic("the workload made a list longer than a page")
	}
	return res
}

func (c *call) transfers() bool { return c.Kind == "pay" && len(c.Steps) == 2 }

// txn is the same whichever way a request is resent.
func (c *call) txn() ringcohort.Txn {
	txn := ringcohort.Txn{RequestID: c.ID}
	for _, s := range c.Steps {
		op := ringcohort.Op{Key: s.Key}
		switch s.F {
		case "same": // always the last step, since it has no result
			txn.Checks = append(txn.Checks, ringcohort.Check{Key: s.Key, Version: &s.Version})
			continue
		case "get":
			op.Kind, op.Limit = ringcohort.OpGet, 1000
		case "cas":
			if txn.Checks = []ringcohort.Check{{Key: s.Key, Version: &s.Version}}; c.Front == "http" && s.Version == 0 {
				txn.Checks = []ringcohort.Check{{Key: s.Key, Exists: new(false)}} // If-None-Match: *
			}
			fallthrough
		case "put":
			op.Kind, op.Value = ringcohort.OpPut, padded(s.Value)
		case "del":
			op.Kind = ringcohort.OpDelete
		case "append":
			op.Kind, op.Value = ringcohort.OpAppend, []byte(s.Value)
		case "add":
			if op.Kind, op.Amount = ringcohort.OpAdd, s.Amount; s.Amount < 0 {
				op.Min = new(int64(0))
			}
			if c.transfers() {
				txn.Checks = append(txn.Checks, ringcohort.Check{Key: s.Key, Exists: new(true)})
			}
		}
		txn.Ops = append(txn.Ops, op)
	}
	return txn
}

// do records one call, through a *ringcohort.Client or a *gateway.
func (r *recorder) do(through any, c call, limit time.Duration) call {
	c = call{ID: c.ID, Kind: c.Kind, Front: c.Front, Try: c.Try, Steps: c.Steps, Final: c.Final, Side: r.side, Timeout: limit}
	txn := c.txn()
	c.Start = now()
	get(r.log.Write(append(get(json.Marshal(c)), '\n')))
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	var reply ringcohort.Reply
	var err error
	switch db, direct := through.(*ringcohort.Client); {
	case direct && c.transfers():
		var w ringcohort.Written
		w, err = db.Transfer(ctx, c.Steps[0].Key, c.Steps[1].Key, c.Steps[1].Amount, ringcohort.RequestID(c.ID))
		reply.Receipt = w.Receipt
	case direct:
		reply, err = db.Do(ctx, txn)
	case c.Front == "redis":
		reply.Results, err = through.(*gateway).overRedis(&c)
	default:
		reply.Results, err = through.(*gateway).overHTTP(&c, txn)
	}
	c.End, c.Code = now(), codeOf(err)
	if e, ok := errors.AsType[*ringcohort.Error](err); ok {
		c.Message, c.Retryable = e.Message, e.Retryable()
	} else if err != nil {
		c.Message = err.Error()
	}
	if c.Code == "unknown" && strings.HasPrefix(c.Message, "this call changed nothing") {
		c.Code = "unavailable" // the doubt is only about other calls with its id, and the record has them all
	}
	if h, ok := err.(hungUp); ok {
		if c.HungUp, c.Code = true, "unavailable"; h.sent() {
			c.Code = "unknown"
		}
	}
	for _, got := range reply.Results {
		if !c.transfers() { // Transfer gives none
			c.Results = append(c.Results, resultOf(got))
		}
	}
	if err == nil && reply.Receipt != nil && c.writes() && rand.N(20) == 0 {
		if file, err := json.Marshal(reply.Receipt); !errors.Is(err, errUnconfirmed) {
			c.Receipt = "valid"
			if _, err := ringcohort.VerifyReceipt(r.app, get(file, err)); err != nil {
				c.Receipt = err.Error()
			}
		}
	}
	get(r.log.Write(append(get(json.Marshal(c)), '\n')))
	return c
}

func account(i int) string { return fmt.Sprint("account/", i) }

func audit() (steps []step) {
	for i := range bankAccounts {
		steps = append(steps, step{F: "get", Key: account(i)})
	}
	return steps
}

// A worker is an app's process. It starts requests at a fixed rate until SIGTERM, and is then killed.
func init() {
	scenarios["worker"] = func(flags *flag.FlagSet) func() bool {
		app, history, name := flags.String("app", "", ""), flags.String("history", "", ""), flags.String("name", "", "")
		side, rate, zero := flags.Int("side", 0, ""), flags.Float64("rate", 0, ""), flags.Duration("zero", 0, "")
		seed, fronts := flags.Uint64("seed", 0, ""), flags.Bool("fronts", false, "")
		tangle, memory := flags.Int("tangle", 0, ""), flags.String("remember", "", "")
		hot, firsts := flags.Int("hot", 0, ""), flags.Int("firsts", 0, "")
		return func() bool {
			w := &worker{recorder: newRecorder(*app, *history, *side), zero: *zero, tangle: *tangle, hot: *hot, firsts: *firsts, memory: *memory}
			w.db, w.other = get(ringcohort.Connect(w.app, ringcohort.Remember(*memory))), get(ringcohort.Connect(w.app, ringcohort.Remember("")))
			for len(w.clients) < devices && w.hot > 0 {
				w.clients = append(w.clients, get(ringcohort.Connect(w.app, ringcohort.Remember(""))))
			}
			if *fronts {
				w.sights = get(os.Create(*history + ".sights"))
				for n := range 2 {
					w.gateways = append(w.gateways, newGateway(filepath.Join(outDir, "ringcohort"), *app, fmt.Sprint(*history, ".gateway", n), n))
				}
				for _, key := range watched {
					go w.watchInGo(*name+" go", key)
					go w.watchOverHTTP(*name+" http", key)
				}
			}
			ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
			var wg sync.WaitGroup
			for n, tick := uint64(0), time.Tick(time.Duration(1e9 / *rate)); ctx.Err() == nil; n++ {
				<-tick
				wg.Go(func() { w.request(ctx, fmt.Sprint(*name, ".", n), rand.New(rand.NewPCG(*seed, n))) })
			}
			wg.Wait()
			must(os.WriteFile(*history+".idle", nil, 0o644))
			time.Sleep(time.Hour) // its watches run on through the read-back
			return true
		}
	}
}

type worker struct {
	*recorder
	crowd
	db, other *ringcohort.Client
	gateways  []*gateway // none, unless the fronts are tested
	sights    *os.File
	zero      time.Duration
	memory    string
	// These are percentages of the requests.
	tangle, hot, firsts int

	busy sync.Map // keys with a write open, which keeps the search for an order small
}

// key draws from a window that slides by one key every 3 s.
func (w *worker) key(rng *rand.Rand, kind string, width int) string {
	return fmt.Sprint(kind, "/", int((now()-w.zero)/(3*time.Second))+rng.IntN(width))
}

func (w *worker) request(ctx context.Context, id string, rng *rand.Rand) {
	c := call{ID: id, Kind: "reg"}
	one := func(s step) { c.Steps = []step{s} }
	ways, register := []any{w.db, w.other}, w.key(rng, "reg", 12) // the first way is tried first
	db, hot := w.db, w.hot > 0 && rng.IntN(100) < w.hot
	if w.firsts > 0 && rng.IntN(100) < w.firsts {
		db = w.newcomer(rng)
		defer db.Close()
	} else if hot {
		db = w.clients[rng.IntN(devices)]
	}
	ways[0] = db
	if w.gateways != nil {
		if c.Front = []string{"", "http", "http", "http", "redis", "redis"}[rng.IntN(6)]; c.Front != "" {
			n := rng.IntN(2)
			ways = []any{w.gateways[n], w.gateways[1-n]}
		}
		if rng.IntN(5) == 0 {
			register = watched[0]
		}
	}
	switch n := rng.IntN(100); {
	case hot:
		if ways, c = []any{db, w.other}, w.crowded(id, rng, db); c.Steps == nil {
			return
		}
	case rng.IntN(100) < w.tangle:
		if ways, c = []any{db, w.other}, w.tangled(id, rng); c.Steps == nil {
			return
		}
	case n < 5 && w.gateways != nil:
		w.list(rng)
		return
	case n < 9 && w.gateways != nil:
		c.Kind, c.Steps = "join", joining(w.group(), id)
	case n < 25:
		one(step{F: "get", Key: register})
	case n < 28:
		one(step{F: "get", Key: fmt.Sprint("reg/", rng.IntN(1+int((now()-w.zero)/(3*time.Second))))})
	case n < 36:
		one(step{F: "put", Key: register, Value: id})
	case n < 37:
		one(step{F: "del", Key: register})
	case n < 42:
		key := register
		old := w.do(ways[0], call{ID: id + "r", Kind: "reg", Front: c.Front, Steps: []step{{F: "get", Key: key}}}, timeout)
		if old.Code != "ok" {
			return
		}
		if one(step{F: "cas", Key: key, Value: id, Expect: old.Results[0].Value}); old.Results[0].Value != "" {
			c.Steps[0].Version = old.Results[0].Version
		}
	case n < 50:
		one(step{F: "put", Key: "once/" + id, Value: id})
	case n < 56:
		c.Kind = "count"
		one(step{F: "add", Key: w.key(rng, "count", 8), Amount: 1 + rng.Int64N(1000)})
	case n < 62:
		c.Kind = "count"
		one(step{F: "get", Key: w.key(rng, "count", 8)})
	case n < 84:
		c.Kind = "list"
		used, readOnly := map[string]bool{}, rng.IntN(3) == 0
		for range 1 + rng.IntN(4) {
			if key := w.key(rng, "list", 12); !used[key] {
				used[key] = true
				how := rng.IntN(5)
				if readOnly || how < 3 {
					c.Steps = append(c.Steps, step{F: "get", Key: key})
				}
				if !readOnly && how >= 2 {
					c.Steps = append(c.Steps, step{F: "append", Key: key, Value: id})
				}
			}
		}
	case n < 96:
		pair, amount := rng.Perm(bankAccounts), 1+rng.Int64N(60)
		c.Kind, c.Steps = "pay", []step{{F: "add", Key: account(pair[0]), Amount: -amount}, {F: "add", Key: account(pair[1]), Amount: amount}}
		if rng.IntN(2) == 0 || c.Front == "redis" { // which has no request id to learn an outcome by
			c.Steps = append(c.Steps, step{F: "put", Key: "paid/" + id, Value: id})
		}
	default:
		c.Kind, c.Steps = "audit", audit()
	}
	if !c.writes() {
		w.do(ways[0], c, timeout)
		return
	}
	if c.Kind == "reg" || c.Kind == "count" || c.Kind == "twin" {
		if _, busy := w.busy.LoadOrStore(c.Steps[0].Key, true); busy {
			return
		}
		defer w.busy.Delete(c.Steps[0].Key)
	}
	if g, ok := ways[0].(*gateway); ok && rng.IntN(60) == 0 {
		time.AfterFunc(time.Duration(rng.IntN(8000))*time.Microsecond, g.crash)
	}
	if c.Front == "redis" {
		if c = w.do(ways[0], c, timeout); c.Code == "unknown" {
			time.Sleep(timeout)
		}
		return
	}
	limit := timeout
	switch rng.IntN(20) {
	case 0: // too short a timeout, to get unknown outcomes
		limit = time.Duration(1+rng.IntN([]int{20, 150}[rng.IntN(2)])) * time.Millisecond
	case 1, 2: // the same request from a second client at the same moment
		twin, done := c, make(chan call)
		twin.Try = 100
		go func() { done <- w.do(ways[1], twin, timeout) }()
		defer func() { <-done }()
	}
	first := time.Now()
	if c = w.do(ways[0], c, limit); c.Code != "unknown" {
		return
	}
	if rng.IntN(5) == 0 { // abandoned
		time.Sleep(timeout)
		return
	}
	for c.Try < 6 && !answered(c.Code) && ctx.Err() == nil && time.Since(first) < 55*time.Minute {
		c.Try++
		if c = w.do(ways[c.Try%2], c, timeout); !answered(c.Code) {
			time.Sleep(time.Second)
		}
	}
}

// Earlier releases have no such error.
var errUnconfirmed = errors.New("unconfirmed")
