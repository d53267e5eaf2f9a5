package steward

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/safefile"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A draft is one JSON file, however large, so that stewards have one thing to pass on. Its proofs come last, one to a line.
const proofsField = "proofs"

// ReadSignable reads a charter or a draft. A draft's file must stay where it is, for its proofs.
func ReadSignable(path string) (*wire.Founding, *Draft, error) {
	rest, proofs, err := readApart(path)
	if err != nil {
		return nil, nil, err
	}
	if founding, err := jsonfile.Parse[wire.Founding](rest); err == nil && proofs == nil {
		return founding, nil, nil
	}
	draft, err := jsonfile.Parse[Draft](rest)
	if err != nil {
		return nil, nil, jsonfile.Damaged(path, err)
	}
	draft.Proofs = append(draft.Proofs, proofs...)
	return nil, draft, nil
}

func readDraft(path string) (*Draft, error) {
	founding, draft, err := ReadSignable(path)
	if founding != nil {
		err = fmt.Errorf("%s is a charter", path)
	}
	return draft, err
}

// readApart gives a file's JSON without its proofs, and where those are.
func readApart(path string) (rest []byte, proofs []Proof, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	var first [1]byte
	_, _ = file.ReadAt(first[:], 0) // a pipe has no offsets to come back to, and a byte-order mark moves them
	decoder := jsontext.NewDecoder(jsonfile.Text(bufio.NewReaderSize(file, 1<<16)))
	rest, err = splitProofs(decoder, func(text []byte) {
		if size := int64(len(text)); first[0] == '{' {
			proofs = append(proofs, Proof{path: path, offset: decoder.InputOffset() - size, size: size})
		} else {
			proofs = append(proofs, Proof{text: bytes.Clone(text)})
		}
	})
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = errors.New("it is empty or cut short")
	}
	if err != nil {
		return nil, nil, jsonfile.Damaged(path, err)
	}
	return rest, proofs, nil
}

// splitProofs hands over an object's proofs one at a time, and gives the object without them.
func splitProofs(decoder *jsontext.Decoder, take func(text []byte)) ([]byte, error) {
	rest := map[string]json.RawMessage{}
	err := eachWithin(decoder, '{', '}', func() error {
		token, err := decoder.ReadToken()
		if err != nil {
			return err
		}
		if name := token.String(); name != proofsField || decoder.PeekKind() != '[' {
			text, err := decoder.ReadValue()
			rest[name] = bytes.Clone(text)
			return err
		}
		return eachWithin(decoder, '[', ']', func() error {
			text, err := decoder.ReadValue()
			take(text)
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return nil, errors.New("more follows the end of its JSON")
	}
	return json.Marshal(rest)
}

// eachWithin calls read until the object or array that comes next has ended.
func eachWithin(decoder *jsontext.Decoder, begin, end jsontext.Kind, read func() error) error {
	token, err := decoder.ReadToken()
	if err == nil && token.Kind() != begin {
		err = fmt.Errorf("it does not begin with %s", begin)
	}
	for err == nil && decoder.PeekKind() != end {
		err = read()
	}
	if err == nil {
		_, err = decoder.ReadToken()
	}
	return err
}

// writeWithProofs replaces a file whole, with an object that has no proofs and then these. They are read from it afterwards.
func writeWithProofs(ctx context.Context, path string, object any, proofs []Proof) error {
	if len(proofs) == 0 {
		return jsonfile.Write(path, object, jsonfile.Public)
	}
	head, err := json.MarshalIndent(object, "", "  ")
	if err := errors.Join(err, safefile.MkdirAll(filepath.Dir(path))); err != nil {
		return err
	}
	moved := make([]Proof, len(proofs))
	err = safefile.Replace(path, jsonfile.Public, func(file io.Writer) error {
		before, offset := fmt.Sprintf("%s,\n  %q: [\n    ", bytes.TrimSuffix(head, []byte("\n}")), proofsField), int64(0)
		for i, p := range proofs {
			text, err := p.MarshalJSON()
			if err := errors.Join(err, ctx.Err()); err != nil {
				return err
			}
			if _, err := file.Write(append([]byte(before), text...)); err != nil {
				return err
			}
			p.text, p.path, p.offset, p.size = nil, path, offset+int64(len(before)), int64(len(text))
			moved[i], before, offset = p, ",\n    ", p.offset+p.size
		}
		_, err := io.WriteString(file, "\n  ]\n}\n")
		return err
	})
	if err == nil {
		copy(proofs, moved)
	}
	return err
}

func (d *Draft) write(ctx context.Context, path string) error {
	head := *d
	head.Proofs = nil
	return writeWithProofs(ctx, path, &head, d.Proofs)
}
