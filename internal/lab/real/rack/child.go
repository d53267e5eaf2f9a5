package rack

import (
	"encoding/gob"
	"errors"
	"io"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/real/proc"
	"github.com/lanternfield/ringcohort/internal/lab/real/subject"
	"github.com/lanternfield/ringcohort/internal/lab/record"
)

const (
	// Each reading of a child's memory walks its page tables. So they are a quarter of its age apart, within these bounds.
	leastWeighGap, mostWeighGap = 5 * time.Second, 30 * time.Second
	// lastWordsBytes is how much of a log a report of a crash quotes.
	lastWordsBytes = 1500
)

// child is one run of a peer's process.
type child struct {
	*exec.Cmd
	orders  *gob.Encoder
	samples io.Reader
	log     string
	logFrom int64
	// ended is closed once the process is gone.
	ended chan struct{}
}

func spawn(program []string, logPath string, config *subject.Config) (*child, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	c := &child{Cmd: exec.Command(program[0], program[1:]...), log: logPath, ended: make(chan struct{})}
	if c.logFrom, err = log.Seek(0, io.SeekEnd); err != nil {
		return nil, err
	}
	c.Env, c.Stderr = append(os.Environ(), "GOMAXPROCS=1"), log
	if config.FitThreads {
		c.Env = append(c.Env, "GOMAXPROCS=")
	}
	if err := proc.Tie(c.Cmd); err != nil {
		return nil, err
	}
	orders, inErr := c.StdinPipe()
	samples, outErr := c.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, err
	}
	if err := c.Start(); err != nil {
		return nil, err
	}
	c.orders, c.samples = gob.NewEncoder(orders), samples
	c.tell(config)
	return c, nil
}

// tell fails only if the child has ended, which watch reports.
func (c *child) tell(message any) { _ = c.orders.Encode(message) }

// watch passes on the child's samples until it has ended.
func (c *child) watch(heard func(*record.Sample)) {
	var memory uint64
	var weighed time.Time
	born := time.Now()
	for decoder := gob.NewDecoder(c.samples); ; {
		sample := new(record.Sample)
		if decoder.Decode(sample) != nil {
			break
		}
		if time.Since(weighed) > min(max(time.Since(born)/4, leastWeighGap), mostWeighGap) {
			memory, weighed = proc.Memory(c.Process.Pid), time.Now()
		}
		sample.MemoryBytes = memory
		heard(sample)
	}
	_ = c.Wait() // ProcessState says the same
}

// killAfter gives the child so long to end by itself, and returns once it is gone.
func (c *child) killAfter(patience time.Duration) {
	select {
	case <-c.ended:
	case <-time.After(patience):
		_ = c.Process.Kill() // fails only if it has ended
		<-c.ended
	}
}

// lastWords are the start of a panic, or else the end of the log.
func (c *child) lastWords() string {
	data, _ := os.ReadFile(c.log) // a crash is reported with or without them
	text := string(data[min(c.logFrom, int64(len(data))):])
	from := max(0, len(text)-lastWordsBytes)
	for _, opening := range []string{"panic: ", "fatal error: ", "WARNING: DATA RACE"} {
		if i := strings.Index(text, opening); i >= 0 {
			from = min(from, i)
		}
	}
	return strings.TrimSpace(text[from:min(len(text), from+lastWordsBytes)])
}
