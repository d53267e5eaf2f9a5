package main

import (
	"context"
	"encoding/json"
	"flag"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// onEarlierRelease runs a workload in a process that has the earlier release's client, command and gateways.
// That process is never restarted, so its clients live through the whole upgrade.
func (t *trial) onEarlierRelease(name string) func(context.Context) {
	dir := t.dir + "/earlier-" + name
	must(os.Mkdir(dir, 0o755))
	p := spawn(dir+".log", get(os.Executable())+".old", "workload", "-name", name, "-dir", dir, "-bin", t.bin, "-steward", t.stewards[0])
	until(5*time.Minute, func() bool { _, err := os.Stat(dir + "/ready"); return err == nil || p.exited() })
	return func(ctx context.Context) {
		<-ctx.Done()
		p.signal(syscall.SIGTERM)
		until(10*time.Minute, p.exited)
		p.kill()
		encoded, err := os.ReadFile(dir + "/evidence.json")
		if !t.expect("old_clients_work", err == nil, "%s left no record (%v): see %s.log", name, p.cmd.ProcessState, dir) {
			return
		}
		var seen evidence
		must(json.Unmarshal(encoded, &seen))
		t.note(func(e *evidence) {
			e.Facts, e.Figures = append(e.Facts, seen.Facts...), append(e.Figures, seen.Figures...)
			e.Payments, e.Pages = append(e.Payments, seen.Payments...), append(e.Pages, seen.Pages...)
			e.Leases, e.CappedReads = append(e.Leases, seen.Leases...), append(e.CappedReads, seen.CappedReads...)
		})
	}
}

func init() {
	scenarios["workload"] = func(flags *flag.FlagSet) func() bool {
		name, dir := flags.String("name", "", ""), flags.String("dir", "", "")
		bin, steward := flags.String("bin", "", ""), flags.String("steward", "", "")
		return func() bool {
			t := &trial{ring: &ring{shape: shape{old: true}, dir: *dir, bin: *bin, stewards: []string{*steward}}}
			ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
			defer stop()
			work := workloads[*name](t)
			must(os.WriteFile(*dir+"/ready", nil, 0o644))
			work(ctx)
			must(os.WriteFile(*dir+"/evidence.json", get(json.Marshal(t.e)), 0o644))
			return true
		}
	}
}
