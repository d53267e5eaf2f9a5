package peer

import (
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/safefile"
	"github.com/lanternfield/ringcohort/internal/store"
)

// A home, or its data/, may be a folder in which its owner keeps other things. A peer touches none of those.

// RequestFile, in a home, is what a steward answers with a card.
const RequestFile = "request.json"

// homeFiles are all that a peer writes beside data/.
var homeFiles = []string{
	keyFile, cardFile, RequestFile, settingsFile, startedFile, controlFile, mappingFile, monthFile, monthClockFile, movedFile, endedFile, syncedFile, damagedDir,
	dataDir + store.MarkBallastSuffix,
}

// checkUnused refuses a folder that already has a name which a home would take.
func (h Home) checkUnused() error {
	for _, name := range homeFiles {
		if jsonfile.Exists(h.path(name)) {
			return fmt.Errorf("%s is already there, and will not be overwritten: choose another place", h.path(name))
		}
	}
	return h.checkNoStore(realFS)
}

// checkNoStore is for a home that has never run, so that nothing in data/ is its own.
func (h Home) checkNoStore(files vfs.FS) error {
	names, err := store.Files(files, h.path(dataDir))
	if len(names) > 0 {
		return fmt.Errorf("%s already has %s, which this peer would take for its own: give it an empty folder", h.path(dataDir), names[0])
	}
	return err
}

// HasOthersFiles reports whether deleting the home might delete more than the peer's own files.
func (h Home) HasOthersFiles() bool {
	hasMore := func(dir string, own []string) bool {
		entries, _ := os.ReadDir(dir)
		return slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return !slices.Contains(own, entry.Name()) })
	}
	stored, _ := store.Files(realFS, h.path(dataDir))
	return hasMore(string(h), append([]string{dataDir, safefile.DirLock}, homeFiles...)) || hasMore(h.path(dataDir), append(stored, damagedDir))
}
