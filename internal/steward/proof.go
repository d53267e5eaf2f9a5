package steward

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"runtime"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// maxLineageBytes is more than the longest path that decodes.
	maxLineageBytes = 256 << 20
	// proofsAtOnce bounds the lineages that are being packed or checked.
	proofsAtOnce = 8
)

// Packing halves a lineage, since each cohort repeats most of the one before. Only a bad option makes these fail.
var (
	packer = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(proofsAtOnce), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<17))
		return e
	})
	unpacker = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxLineageBytes))
		return d
	})
)

// Proof is one of a draft's lineages. A ring's take gigabytes, so each stays in its file until it is needed.
type Proof struct {
	// text is its JSON, unless that is the size bytes at offset in the file at path.
	text         []byte
	path         string
	offset, size int64
	// shown are the anchors that it has been found to prove, from the checkpoint with the digest from.
	shown []wire.Anchor
	from  wire.Hash
}

// Pack makes proofs of lineages.
func Pack(lineages ...wire.Lineage) (proofs []Proof) {
	for i := range lineages {
		text, _ := json.Marshal(packer().EncodeAll(wire.Append(nil, &lineages[i]), nil)) // bytes always encode
		proofs = append(proofs, Proof{text: text})
	}
	return proofs
}

// MarshalJSON gives the proof as a draft's file has it.
func (p *Proof) MarshalJSON() ([]byte, error) {
	if p.path == "" {
		return p.text, nil
	}
	file, err := os.Open(p.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text := make([]byte, p.size)
	if _, err = file.ReadAt(text, p.offset); err != nil {
		return nil, fmt.Errorf("cannot read %s again: %w", p.path, err)
	}
	return text, nil
}

// UnmarshalJSON keeps the proof in memory.
func (p *Proof) UnmarshalJSON(text []byte) error {
	*p = Proof{text: bytes.Clone(text)}
	return nil
}

func (p *Proof) unpack() (*wire.Lineage, error) {
	text, err := p.MarshalJSON()
	if err != nil {
		return nil, err
	}
	proof := new(wire.Lineage)
	if bytes.HasPrefix(text, []byte("{")) { // as drafts had them up to 0.3
		return proof, json.Unmarshal(text, proof)
	}
	var data []byte
	if err := json.Unmarshal(text, &data); err != nil {
		return nil, err
	}
	if data, err = unpacker().DecodeAll(data, nil); err != nil {
		return nil, err
	}
	return proof, wire.Parse(data, proof)
}

// check gives the cohort that the proof leads to, with its path.
func (p *Proof) check(t *identity.Trust) (*lineage.Proved, error) {
	proof, err := p.unpack()
	if err != nil {
		return nil, fmt.Errorf("a proof in the draft is damaged, so get a new copy of it: %w", err)
	}
	cohort, err := lineage.NewDirectory(t.Fork(), 1).Learn(proof)
	if err != nil {
		return nil, fmt.Errorf("the proof for arc %s does not hold: %w", proof.Cohort.Arc, err)
	}
	return cohort, nil
}

// checkAndNote notes what the proof shows. from is the digest of t's checkpoint.
func (p *Proof) checkAndNote(t *identity.Trust, from wire.Hash) error {
	cohort, err := p.check(t)
	if err == nil {
		p.shown, p.from = shownBy(cohort), from
	}
	return err
}

// shownBy names a cohort, and the first of each arc that split off on the way to it.
func shownBy(cohort *lineage.Proved) []wire.Anchor {
	return append(halvesOnPath(cohort), cohort.Anchor())
}

// addProved adds the anchors that proofs show. It checks none twice from one checkpoint.
func (s *Steward) addProved(ctx context.Context, proved map[wire.Anchor]bool, t *identity.Trust, proofs []Proof) error {
	from, done := identity.CharterDigest(t.Charter()), s.counter("checked", "proofs", len(proofs))
	checks, failed := errgroup.WithContext(ctx)
	checks.SetLimit(min(runtime.GOMAXPROCS(0), proofsAtOnce))
	for i := range proofs {
		if p := &proofs[i]; p.from != from && failed.Err() == nil {
			checks.Go(func() error {
				defer done()
				return p.checkAndNote(t, from)
			})
		}
	}
	if err := cmp.Or(checks.Wait(), ctx.Err()); err != nil {
		return err
	}
	for i := range proofs {
		for _, anchor := range proofs[i].shown {
			proved[anchor] = true
		}
	}
	return nil
}

// counter gives a function that any goroutine may call when one more of a long job's items is done.
func (s *Steward) counter(verb, items string, total int) func() {
	var mu sync.Mutex
	done := 0
	return func() {
		mu.Lock()
		defer mu.Unlock()
		if done++; s.Progress != nil {
			s.Progress(fmt.Sprintf("%s %d of %d %s", verb, done, total, items))
		}
	}
}
