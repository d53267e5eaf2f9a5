package safefile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
)

// searchedBytes is far more than any file of keys has.
const searchedBytes = 16 << 20

// secretsIn searches text, not JSON, so that a file that an editor has damaged is still kept. It knows the members of
// key files and app files, and PEM. A regular expression would add 70 kB to a web page's download.
func secretsIn(text string) (secrets []string) {
	const space = " \t\n\f\r"
	for _, name := range []string{`"seed"`, `"signing_key"`, `"blinding_secret"`, `"secret"`} {
		for _, rest := range strings.Split(text, name)[1:] {
			rest, named := strings.CutPrefix(strings.TrimLeft(rest, space), ":")
			rest, quoted := strings.CutPrefix(strings.TrimLeft(rest, space), `"`)
			if secret, _, _ := strings.Cut(rest, `"`); named && quoted && len(secret) >= 32 {
				secrets = append(secrets, secret)
			}
		}
	}
	const begin, private = "-----BEGIN ", "PRIVATE KEY-----"
	for _, rest := range strings.Split("\n"+text, "\n"+begin)[1:] {
		if kind, rest, found := strings.Cut(rest, private); found && strings.Trim(kind, "ABCDEFGHIJKLMNOPQRSTUVWXYZ ") == "" {
			key, _, _ := strings.Cut(rest, "-")
			secrets = append(secrets, begin+kind+private+key)
		}
	}
	return secrets
}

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
	for _, secret := range secretsIn(strings.ReplaceAll(string(old), "\x00", "")) {
		if !bytes.Contains(contents, []byte(secret)) {
			return fmt.Errorf("%s holds secret keys, and will not be overwritten: choose another place", path)
		}
	}
	return nil
}
