package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

const (
	// etcdConnections divides evenly among 13 members, and among 3.
	etcdConnections = 39
	viaLeader       = "via the leader"
	viaAll          = "via all members"
)

var etcdProgram = &program{name: "etcd", dir: "versus", pkg: "./cmd/etcd", module: "go.etcd.io/etcd/server/v3"}

func etcdSystem(name string, members int) *system {
	return &system{
		name: name, program: etcdProgram,
		inFlight: []int{64, 256, 1024, 2048, 4096, 8192, 16384}, procs: []int{4, 2, 1, 0}, modes: []string{viaLeader, viaAll},
		start: func(ctx context.Context, _ *bench, c *cluster, s setup) (store, error) {
			endpoints, err := startEtcd(c, members)
			if err != nil {
				return nil, err
			}
			leader, err := awaitLeader(ctx, endpoints)
			if err != nil {
				return nil, err
			}
			if s.Mode == viaLeader {
				endpoints = []string{leader}
			}
			return connectEtcd(endpoints, etcdConnections)
		},
	}
}

func startEtcd(c *cluster, members int) (endpoints []string, err error) {
	urls, err := freeAddrs(2 * members)
	if err != nil {
		return nil, err
	}
	for i := range urls {
		urls[i] = "http://" + urls[i]
	}
	endpoints, peers := urls[:members], urls[members:]
	var founders []string
	for i, url := range peers {
		founders = append(founders, fmt.Sprintf("%d=%s", i, url))
	}
	for i := range members {
		name := strconv.Itoa(i)
		err := c.spawn(nil, "--name", name, "--data-dir", filepath.Join(c.dir, name), "--initial-cluster", strings.Join(founders, ","),
			"--listen-client-urls", endpoints[i], "--advertise-client-urls", endpoints[i],
			"--listen-peer-urls", peers[i], "--initial-advertise-peer-urls", peers[i],
			"--quota-backend-bytes", strconv.Itoa(8<<30), "--log-level", "error")
		if err != nil {
			return nil, err
		}
	}
	return endpoints, nil
}

// awaitLeader returns the leader's endpoint once every member serves linearizable reads.
func awaitLeader(ctx context.Context, endpoints []string) (leader string, err error) {
	clients, err := connectEtcd(endpoints, len(endpoints))
	if err != nil {
		return "", err
	}
	defer clients.close()
	err = retry(ctx, func() error {
		for i, client := range clients {
			if _, err := client.Get(ctx, "ready"); err != nil {
				return err
			}
			status, err := client.Status(ctx, endpoints[i])
			if err != nil {
				return err
			}
			if status.Leader == status.Header.MemberId {
				leader = endpoints[i]
			}
		}
		if leader == "" {
			return errors.New("no member leads")
		}
		return nil
	})
	return leader, err
}

// etcdClients each have one connection to one member.
type etcdClients []*etcd.Client

func connectEtcd(endpoints []string, connections int) (clients etcdClients, err error) {
	for i := range connections {
		client, err := etcd.New(etcd.Config{Endpoints: []string{endpoints[i%len(endpoints)]}, Logger: zap.NewNop()})
		if err != nil {
			clients.close()
			return nil, err
		}
		clients = append(clients, client)
	}
	return clients, nil
}

func (e etcdClients) close() {
	for _, client := range e {
		client.Close()
	}
}

func (e etcdClients) of(worker int) *etcd.Client { return e[worker%len(e)] }

func (e etcdClients) put(ctx context.Context, worker int, key string, value []byte) error {
	_, err := e.of(worker).Put(ctx, key, string(value))
	return err
}

func (e etcdClients) get(ctx context.Context, worker int, key string) ([]byte, error) {
	got, err := e.of(worker).Get(ctx, key)
	if err != nil {
		return nil, err
	}
	if len(got.Kvs) != 1 {
		return nil, fmt.Errorf("%w: %s is missing", errWrong, key)
	}
	return got.Kvs[0].Value, nil
}

func (e etcdClients) open(ctx context.Context, worker int, account string, balance int64) error {
	return e.put(ctx, worker, account, strconv.AppendInt(nil, balance, 10))
}

func (e etcdClients) balance(ctx context.Context, worker int, account string) (int64, error) {
	value, err := e.get(ctx, worker, account)
	if err != nil {
		return 0, err
	}
	return parseBalance(value)
}

func parseBalance(value []byte) (int64, error) {
	balance, err := strconv.ParseInt(string(value), 10, 64)
	if err != nil {
		err = fmt.Errorf("%w: %w", errWrong, err)
	}
	return balance, err
}

// transfer reads both accounts in one request, and writes both unless either has changed. The read
// may be the cheap, stale kind, because the comparison catches that too.
func (e etcdClients) transfer(ctx context.Context, worker int, from, to string, amount int64) error {
	client := e.of(worker)
	read, err := client.Txn(ctx).Then(etcd.OpGet(from, etcd.WithSerializable()), etcd.OpGet(to, etcd.WithSerializable())).Commit()
	if err != nil {
		return err
	}
	var unchanged []etcd.Cmp
	var puts []etcd.Op
	for i, change := range []int64{-amount, amount} {
		found := read.Responses[i].GetResponseRange().Kvs
		if len(found) == 0 {
			return errConflict // this member has yet to see the account opened
		}
		balance, err := parseBalance(found[0].Value)
		if err != nil {
			return err
		}
		account := string(found[0].Key)
		unchanged = append(unchanged, etcd.Compare(etcd.ModRevision(account), "=", found[0].ModRevision))
		puts = append(puts, etcd.OpPut(account, strconv.FormatInt(balance+change, 10)))
	}
	swap, err := client.Txn(ctx).If(unchanged...).Then(puts...).Commit()
	if err == nil && !swap.Succeeded {
		return errConflict
	}
	return err
}
