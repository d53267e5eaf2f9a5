package store

import (
	"errors"
	"io/fs"
	"regexp"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A store's directory may be the top of a disk that has its owner's files too. Pebble would
// take some of those, such as 1.log, for its own and delete them, so it is never shown them.

var (
	ownName = regexp.MustCompile(`^(\d{6,}(\.sst|\.blob|\.log|-s[0-9a-f]{8}\.log)|(MANIFEST|OPTIONS)-\d{6,}|temporary\.\d{6,}\.dbtmp|` +
		`marker\.(manifest|format-version)\.\d{6,}\..+|LOCK|` + ownerPrefix + `[0-9a-f]{8,16}|` + BallastFile + `)$`)
	pebblesLog   = regexp.MustCompile(`^(\d+)\.log$`)
	pebblesOther = regexp.MustCompile(`^(?:MANIFEST-|OPTIONS-)?(\d+)(?:\.sst|\.blob)?$`)
)

// Pebble numbers all its files from one count. So a log that is logLead beyond the rest, as a date would be, is not its own.
const logLead = 1 << 16

// From plainLogFormat on, Pebble writes nothing to its log but an end.
const plainLogFormat = 3

// listOwn lists what a store of some format may have made. The format is 0 if it is unknown.
func listOwn(files vfs.FS, dir string, format byte) ([]string, error) {
	names, err := files.List(dir)
	names = slices.DeleteFunc(names, func(name string) bool { return !ownName.MatchString(name) })
	var highest uint64
	for _, name := range names {
		highest = max(highest, numberIn(name, pebblesOther))
	}
	return slices.DeleteFunc(names, func(name string) bool {
		number := numberIn(name, pebblesLog)
		return number > highest+logLead || number > 0 && format >= plainLogFormat && hasRecords(files, files.PathJoin(dir, name))
	}), err
}

// numberIn is 0 for a name of another kind.
func numberIn(name string, kind *regexp.Regexp) (number uint64) {
	if match := kind.FindStringSubmatch(name); match != nil {
		number, _ = strconv.ParseUint(match[1], 10, 63) // or the largest
	}
	return number
}

// hasRecords reports whether a file is more than such an end, which has no checksum or length, and is padded to a page.
func hasRecords(files vfs.FS, path string) bool {
	file, err := files.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	var start [pageBytes + 1]byte
	size, _ := file.ReadAt(start[:], 0) // Pebble would meet any fault again
	return size > pageBytes || [6]byte(start[:]) != [6]byte{}
}

func (f *files) List(dir string) ([]string, error) { return listOwn(f.FS, dir, f.format) }

// Files names those in a directory that a store there would take for its own. It leaves all others alone.
func Files(files vfs.FS, dir string) ([]string, error) {
	var mark syncMark
	if file, err := files.Open(dir + MarkSuffix); err == nil {
		mark.file = file
		_ = errors.Join(mark.read(), file.Close()) // or the format is unknown
	}
	names, err := listOwn(files, dir, mark.format)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}
