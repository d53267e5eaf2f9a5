package formats

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The other fixtures' peers closed their stores. These were killed, under load and in a handoff, while a standby lagged.

const (
	// killedDir, in the environment, has TestSaveKilled run the ring that is to be killed.
	killedDir = "RINGCOHORT_TEST_KILLED_DIR"
	payers    = 8
)

// payer sends one transfer after another. It may have sent one more than it has had confirmed.
type payer struct {
	transfer
	Confirmed int64 `json:"confirmed"`
}

func (p payer) nth(n int64) transfer {
	p.RequestID = fmt.Sprint(p.RequestID, "/", n)
	return p.transfer
}

func TestARingThatWasKilledUnderLoadLosesNothing(t *testing.T) {
	t.Parallel()
	checkKilled(t, "testdata/v5-killed.zip")
}

func checkKilled(t *testing.T, path string) {
	w, m := reopen(t, path, time.Minute)
	require.Len(t, m.Payers, payers)
	for _, p := range m.Payers {
		paid := func() int64 { return (w.read(p.To).Number - openingBalance) / p.Amount }
		require.Contains(t, []int64{p.Confirmed, p.Confirmed + 1}, paid())
		w.send(p.nth(p.Confirmed))
		w.send(p.nth(p.Confirmed + 1))
		require.Equal(t, p.Confirmed+1, paid())
		require.Equal(t, openingBalance-paid()*p.Amount, w.read(p.From).Number)
	}
}

// TestSaveKilled makes such a fixture in today's formats, and checks it like the kept one.
func TestSaveKilled(t *testing.T) {
	if dir := os.Getenv(killedDir); dir != "" {
		(&world{t: t, dir: dir}).payUntilKilled()
	}
	t.Parallel()
	w := &world{t: t, dir: t.TempDir()}
	plan := steward.Plan{Dir: w.dir, Depth: new(uint8(1)), Capacity: 1e9, Settings: wire.Settings{Voters: 4, Standbys: 2, ArcPeers: 64}}
	for i := range ringPeers {
		plan.Addrs = append(plan.Addrs, addrOf(i))
	}
	_, err := steward.MakeRing(plan)
	require.NoError(t, err)

	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestSaveKilled$", "-test.timeout="+patience.String())
	child.Env = append(os.Environ(), killedDir+"="+w.dir)
	out, err := child.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, child.Start())
	m, other := &manifest{Payers: map[string]payer{}}, ""
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if p := (payer{}); json.Unmarshal(lines.Bytes(), &p) == nil {
			m.Payers[p.RequestID] = p
		} else {
			other += lines.Text() + "\n"
		}
	}
	require.Error(t, child.Wait())
	require.Empty(t, strings.TrimSpace(other), "it was to kill itself")

	m.Saved = time.Now().UTC()
	require.NoError(t, jsonfile.Write(filepath.Join(w.dir, manifestFile), m, jsonfile.Public))
	path := cmp.Or(*keep, filepath.Join(t.TempDir(), "fixture.zip"))
	w.pack(path)
	checkKilled(t, path)
}

// payUntilKilled prints each confirmation, and kills its process when some holder of the first arc hears of an ending.
func (w *world) payUntilKilled() {
	w.start()
	var begun sync.WaitGroup
	for i := range payers {
		p := payer{transfer: w.accounts(fmt.Sprint("payer", i, "-"))}
		p.Amount = 1
		begun.Add(1)
		go func() {
			for p.Confirmed < openingBalance-1 {
				w.send(p.nth(p.Confirmed + 1))
				p.Confirmed++
				line, _ := json.Marshal(p) // it has only strings and numbers
				if fmt.Println(string(line)); p.Confirmed == 10 {
					begun.Done()
				}
				time.Sleep(time.Duration(p.Confirmed) * time.Millisecond / 4) // so that its balance outlasts any wait for the handoff
			}
		}()
	}
	begun.Wait()
	self, err := os.FindProcess(os.Getpid())
	require.NoError(w.t, err)
	laggard := 0
	for w.unevenStatus(laggard).Role != node.RoleStandby {
		laggard++
	}
	cohort := w.unevenStatus(laggard).Cohort
	w.stall.change(func() {
		w.stall.deaf = func(peer int, m wire.Message) bool {
			if p, ok := m.(*wire.Proposal); ok && p.Cohort == cohort && len(p.Block.Next) > 0 {
				time.AfterFunc(2*time.Millisecond, func() { _ = self.Kill() }) // it cannot fail to signal itself
			}
			_, isBlocks := m.(*wire.Chain)
			return peer == laggard && isBlocks
		}
	})
	w.voterOf(unevenArc).Leave()
	select {}
}
