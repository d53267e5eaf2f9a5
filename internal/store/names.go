package store

import (
	"errors"
	"io/fs"
	"regexp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A store's directory may be the top of a disk that has its owner's files too. Pebble would
// take some of those, such as 1.log, for its own and delete them, so it is never shown them.

var (
	ownName = regexp.MustCompile(`^(\d{6,}(\.sst|\.blob|\.log|-s[0-9a-f]{8}\.log)|(MANIFEST|OPTIONS)-\d{6,}|temporary\.\d{6,}\.dbtmp|` +
		`marker\.(manifest|format-version)\.\d{6,}\..+|LOCK|` + BallastFile + `)$`)
	pebblesLog = regexp.MustCompile(`^\d+\.log$`)
)

// From plainLogFormat on, Pebble writes nothing to its log but an end.
const plainLogFormat = 3

// listOwn lists what a store of some format may have made. The format is 0 if it is unknown.
func listOwn(files vfs.FS, dir string, format byte) ([]string, error) {
	names, err := files.List(dir)
	return slices.DeleteFunc(names, func(name string) bool {
		return !ownName.MatchString(name) || format >= plainLogFormat && pebblesLog.MatchString(name) && hasRecords(files, files.PathJoin(dir, name))
	}), err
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
