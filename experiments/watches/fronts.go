//go:build ignore

// Command fronts times a watch through each interface, on the ring of a running `ringcohort dev`.
//
//	go run experiments/watches/fronts.go PROGRAM DIR
package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/mobile"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type states chan time.Time

func (s states) Changed(string)        { s <- time.Now() }
func (s states) Failed(problem string) { panic(problem) }

func (s states) scan(r io.Reader) {
	lines := bufio.NewScanner(r)
	for lines.Buffer(nil, 8<<20); lines.Scan(); {
		if strings.Contains(lines.Text(), `"found"`) {
			s.Changed("")
		}
	}
}

func main() {
	program, app := os.Args[1], os.Args[2]+"/app.json"
	var ring struct{ Gateway, Token string }
	must(0, json.Unmarshal(must(os.ReadFile(os.Args[2]+"/ring.json")), &ring))
	writer := must(ringcohort.Open(app))
	watch := func(ctx context.Context, front, key string, seen states) {
		switch front {
		case "Go":
			for _, err := range must(ringcohort.Open(app)).Watch(ctx, key) {
				seen.Changed(must("", err))
			}
		case "mobile":
			context.AfterFunc(ctx, must(must(mobile.Open(string(must(os.ReadFile(app))), "")).Watch(key, seen)).Stop)
		case "HTTP":
			request := must(http.NewRequestWithContext(ctx, "GET", ring.Gateway+"/v1/watch/"+key, nil))
			request.Header.Set("Authorization", "Bearer "+ring.Token)
			seen.scan(must(http.DefaultClient.Do(request)).Body)
		case "command":
			command := exec.CommandContext(ctx, program, "watch", "--json", "--app", app, key)
			out := must(command.StdoutPipe())
			seen.scan(must(out, command.Start()))
		}
	}
	for _, front := range []string{"Go", "mobile", "HTTP", "command"} {
		for _, size := range []int{8, 900_000} {
			ctx, stop := context.WithCancel(context.Background())
			key, value, seen := rand.Text(), make([]byte, size), make(states, 1)
			go watch(ctx, front, key, seen)
			<-seen
			var took []time.Duration
			for range 20 {
				time.Sleep(300 * time.Millisecond)
				rand.Read(value)
				must(writer.Put(ctx, key, value))
				acked := time.Now()
				took = append(took, (<-seen).Sub(acked).Round(time.Millisecond))
			}
			stop()
			slices.Sort(took)
			fmt.Printf("%s, %d bytes: median %v, worst %v\n", front, size, took[10], took[19])
		}
	}
	time.Sleep(time.Second) // for the last command to be stopped
}
