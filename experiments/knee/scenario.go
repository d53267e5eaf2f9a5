package main

import (
	"encoding/json"
	"log"
	"os"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

const (
	// These give eight arcs to choose from.
	peers, arcPeers = 160, 16
	// beside names a stream of writes that is shown in the place of reads.
	beside  = "beside"
	timeout = 5 * time.Second
)

type object = map[string]any

// planOf is the target's kinds of peer, with no faults, under the ramp's load. The first hotKeys of each family get that load.
func planOf(r *ramp) (p *plan.Plan, hotKeys int) {
	var s object
	must(0, json.Unmarshal(must(os.ReadFile("scenarios/target.json")), &s))
	for _, field := range []string{"exercises", "daily_wave", "recover_at", "churn_until", "faults", "windows", "devices", "age"} {
		delete(s, field)
	}
	classes, _ := s["classes"].([]any)
	for _, class := range classes {
		class, _ := class.(object)
		for _, field := range []string{"session", "absence", "spread"} {
			delete(class, field)
		}
		if *paused > 0 {
			class["paused"], class["pause"] = *paused, pause.String()
		}
	}
	link := object{"rtt": "80ms", "jitter": "10ms", "loss": 0.01, "up_mbit": 10}
	s["classes"] = append(classes, object{"name": "device", "share": 1e-9, "nat": true, "capacity": "2GB", "link": link})
	s["seed"], s["peers"], s["ring"], s["apps"] = *seed, peers, object{"arc_peers": arcPeers}, object{"min": 1, "max_links": 1024}
	if *kind == "typical" || *kind == "hottest" {
		s["apps"] = object{"min": 48, "zipf": 0.99, "max_links": 1024}
	}
	s["warmup"], s["duration"] = "12s", r.start(len(r.steps)).String()
	if !*judge {
		s["record"] = object{"max_ops": 1000, "status_every": "10m"}
	}
	if *devices > 0 {
		s["devices"] = object{"share": *share, "per_peer": float64(*devices) / peers, "idle": "10m", "classes": []string{"device"}}
	}
	s["data"], s["streams"], hotKeys = loadOf(r)
	return must(plan.New(must(scenario.Parse(must(json.Marshal(s)), scenario.Overrides{})))), hotKeys
}

func loadOf(r *ramp) (data, streams []object, hotKeys int) {
	var changes []object
	for i, s := range r.steps[1:] {
		changes = append(changes, object{"at": r.start(i + 1).String(), "times": s.rate / r.steps[0].rate})
	}
	stream := func(op, data string, share float64) object {
		return object{"name": op, "op": op, "data": data, "per_second": r.steps[0].rate * share, "one_app": true, "hot": 1, "rate": changes, "timeout": timeout.String()}
	}
	record := object{"name": "record", "kind": "value", "largest_keys": 4, "bytes": []string{"1000B", "1000B"}, "preload": true}
	account := object{"name": "account", "kind": "counter", "largest_keys": 1001, "preload": true, "balance": 1000000}
	transfers, balances := stream("transfer", "account", 1), stream("get", "account", 1.6)
	switch *kind {
	case "typical":
		return targetsLoad(stream, 1)
	case "hottest":
		data, streams, hotKeys = targetsLoad(stream, 310.0/700)
		transfers, balances = stream("transfer", "account", 150.0/700), stream("get", "account", 240.0/700)
		return data, append(streams, transfers, balances), hotKeys
	case "put":
		const keys = 2000
		puts := stream("put", "record", 1)
		record["largest_keys"], record["preload"], puts["hot"] = keys, false, 0
		return []object{record}, []object{puts}, keys
	case "large":
		const keys = 200
		file := object{"name": "file", "kind": "value", "largest_keys": keys, "bytes": []string{*valueBytes, *valueBytes}}
		large, small := stream("put", "file", 1), stream("put", "record", 1)
		record["largest_keys"], record["preload"], large["hot"], small["hot"] = keys, false, 0, 0
		small["name"], small["per_second"], small["rate"], large["timeout"] = beside, 20, nil, "30s"
		return []object{file, record}, []object{large, small}, keys
	case "cas":
		return []object{record}, []object{stream("cas", "record", 1)}, 1
	case "read":
		return []object{record}, []object{stream("get", "record", 1)}, 1
	case "record":
		return []object{record}, []object{stream("cas", "record", 1), stream("get", "record", 8.33)}, 1
	case "transfer":
		return []object{account}, []object{transfers}, 1
	case "account":
		return []object{account}, []object{transfers, balances}, 1
	case "history":
		transfers["history"] = "history"
		history := object{"name": "history", "kind": "collection", "beside": "account", "bytes": []string{"50B", "200B"}}
		return []object{account, history}, []object{transfers, balances}, 1
	}
	log.Fatalf("there is no kind of load called %q", *kind)
	return nil, nil, 0
}

// targetsLoad is the target's ordinary mix, from many apps. A sixth of it writes. Each app's first keys are in the arc.
func targetsLoad(stream func(op, data string, share float64) object, part float64) (data, streams []object, hotKeys int) {
	const hot = 40
	data = []object{
		{"name": "record", "kind": "value", "keys_per_peer": 2, "bytes": []string{"500B", "2KB"}, "preload": true},
		{"name": "account", "kind": "counter", "keys_per_peer": 60, "preload": true, "balance": 1000000},
		{"name": "own", "kind": "counter", "keys_per_peer": 1, "preload": true, "balance": 1000000},
		{"name": "list", "kind": "list", "keys_per_peer": 2, "bytes": []string{"50B", "200B"}},
	}
	add := func(op, data string, perPeer float64) object {
		s := stream(op, data, part*perPeer/3.625)
		s["name"], s["one_app"], s["hot"], s["zipf"] = op+data, false, 0, 0.5
		streams = append(streams, s)
		return s
	}
	add("get", "record", 2.1)
	add("get", "own", 0.6)
	add("get", "list", 0.3)
	add("cas", "record", 0.25)
	add("append", "list", 0.1875)
	add("transfer", "account", 2*0.1875)["zipf"] = 0.99
	watches := add("get", "record", 0.083)
	watches["name"], watches["watch"] = "watch", "30s"
	return data, streams, hot
}
