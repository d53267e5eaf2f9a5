//go:build !earlier

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

func init() {
	workloads["reimports"] = func(t *trial) func(context.Context) {
		r := reimports{t, t.newApp("reimported"), t.dir + "/tmp"}
		must(os.Mkdir(r.tmp, 0o700))
		sh("mount", "-t", "tmpfs", "none", r.tmp)
		return r.run
	}
}

// reimports replaces an app with one drawn file after another, and exports it. Both commands are killed, and run out of TMPDIR.
type reimports struct {
	*trial
	app, tmp string
}

type fileLine struct {
	Key    string     `json:"key"`
	Value  string     `json:"value,omitempty"`
	Number int64      `json:"number,omitempty"`
	Items  []fileItem `json:"items,omitempty"`
}

type fileItem struct {
	Value string `json:"value"`
}

// redrawn keeps about half of a file's lines, and gives other keys new contents of any kind.
func redrawn(old map[string]string) map[string]string {
	lines := maps.Clone(old)
	maps.DeleteFunc(lines, func(string, string) bool { return rand.N(2) == 0 })
	text := func(most int) string { return fmt.Sprint(rand.Int(), strings.Repeat("x", rand.N(most))) }
	for range rand.N(8000) {
		line := fileLine{Key: fmt.Sprintf([]string{"{g%d}%d", "k%d.%d"}[rand.N(2)], rand.N(100), rand.N(100))}
		switch n := rand.N(400); {
		case n < 2:
			line.Value = text(200_000)
		case n < 12:
			for range 1 + rand.N([]int{5, 5, 5, 350}[rand.N(4)]) {
				line.Items = append(line.Items, fileItem{text(50)})
			}
		case n < 100:
			line.Number = 1 + rand.Int64N(1000)
		default:
			line.Value = text(600)
		}
		lines[line.Key] = string(get(json.Marshal(line)))
	}
	return lines
}

// try runs a command. A rough try may be killed, or have too little room. The status of a killed one is -1.
func (r reimports) try(rough bool, args ...string) (out string, status int) {
	limit, room := 4*time.Minute, 200_000
	if rough && rand.N(2) == 0 {
		limit = rand.N([]time.Duration{time.Second, 8 * time.Second}[rand.N(2)])
	} else if rough {
		room = 4 + rand.N([]int{400, 8000}[rand.N(2)])
	}
	sh("mount", "-o", fmt.Sprint("remount,size=", room, "k"), r.tmp)
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	cmd := exec.CommandContext(ctx, r.bin, append(args, "--app", r.app)...)
	cmd.Env = append(os.Environ(), "TMPDIR="+r.tmp)
	text, _ := cmd.CombinedOutput()
	out, status = string(text[max(len(text)-300, 0):]), cmd.ProcessState.ExitCode()
	say("  %s with %d kB, for at most %v: %d %q", args[0], room, limit.Round(time.Millisecond), status, out[strings.LastIndex(strings.TrimSpace(out), "\n")+1:])
	r.expect("commands_end", (status != -1 || limit < time.Minute) && !strings.Contains(string(text), "goroutine "), "%v: %.500s", args, text)
	r.expect("no_scratch_is_left", len(get(os.ReadDir(r.tmp))) == 0, "after %v", args)
	return out, status
}

func (r reimports) exported(rough bool) (lines map[string]string, ok bool) {
	if _, status := r.try(rough, "export", "--out", r.dir+"/out.jsonl"); status != 0 {
		return nil, false
	}
	lines = map[string]string{}
	for text := range bytes.Lines(get(os.ReadFile(r.dir + "/out.jsonl"))) {
		var line fileLine
		must(json.Unmarshal(text, &line))
		r.expect("export_has_each_key_once", lines[line.Key] == "", "%s", line.Key)
		lines[line.Key] = string(get(json.Marshal(line)))
	}
	return lines, true
}

func (r reimports) run(ctx context.Context) {
	have, restores := map[string]string{}, 0
	is := func(promise string) {
		for tries := 0; tries < 30; tries++ {
			if got, ok := r.exported(tries < 2); ok {
				r.expect(promise, maps.Equal(got, have), "the export has %d keys, and the file %d", len(got), len(have))
				return
			}
		}
		r.expect(promise, false, "no export finished")
	}
	for ; ctx.Err() == nil; restores++ {
		want, untouched := redrawn(have), true
		must(os.WriteFile(r.dir+"/in.jsonl", []byte(strings.Join(slices.Collect(maps.Values(want)), "\n")+"\n"), 0o644))
		for tries := 0; r.expect("import_finishes", tries < 30, "in 30 tries"); tries++ {
			out, status := r.try(tries < 3, "import", r.dir+"/in.jsonl", "--replace", "--edited")
			if status == 0 {
				break
			}
			if untouched = untouched && strings.Contains(out, "nothing was imported"); untouched {
				is("nothing_was_imported")
			}
			r.exported(true) // it may leave a spool of a state in between
		}
		have = want
		is("app_is_the_file")
	}
	r.expect("round_reached_its_case", restores > 2, "%d restores", restores)
}
