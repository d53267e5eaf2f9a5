package safefile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"
	"slices"
)

// searchedBytes is far more than any file of keys has.
const searchedBytes = 16 << 20

// secretPattern matches text, not JSON, so that a file that an editor has damaged is still kept.
// It knows the members of key files and app files, and PEM.
var secretPattern = regexp.MustCompile(
	`"(?:seed|signing_key|blinding_secret|secret)"\s*:\s*"([^"]{32,})|(?m)^(-----BEGIN [A-Z ]*PRIVATE KEY-----[^-]*)`)

// keepsSecrets fails if the file at path holds a secret that contents lacks.
func keepsSecrets(path string, contents []byte) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	old, err := io.ReadAll(io.LimitReader(file, searchedBytes))
	if err != nil {
		return err
	}
	// Without its zero bytes, ASCII that was saved as UTF-16 is ASCII again.
	old = bytes.ReplaceAll(old, []byte{0}, nil)
	if !bytes.Contains(old, []byte(`"se`)) && !bytes.Contains(old, []byte(`"signing_key"`)) && !bytes.Contains(old, []byte("PRIVATE KEY")) {
		return nil // The pattern is slow, and most large files are exports.
	}
	for _, match := range secretPattern.FindAllSubmatch(old, -1) {
		if !bytes.Contains(contents, slices.Concat(match[1:]...)) {
			return fmt.Errorf("%s holds secret keys, and will not be overwritten: choose another place", path)
		}
	}
	return nil
}
