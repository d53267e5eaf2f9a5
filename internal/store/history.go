package store

import (
	"bytes"
	"math/rand/v2"

	"github.com/lanternfield/ringcohort/internal/kv"
)

// The numbers of writes compare only within one history. A new store may count from 1 again, and one that has lost
// writes gives their numbers to others. So each of those draws an id, which the mark then holds too.
// A store beside the mark of another history is not the one that voted last. A mark with no id accuses nobody.

var historyKey = []byte("vh")

const historyOffset = birthOffset + wordBytes

func (s *Store) isOfAnotherHistory() bool {
	return s.mark.history != 0 && !bytes.Equal(s.Get(historyKey), encodeWord(s.mark.history))
}

// beginHistory is writeAtStart under a new id. The mark gets that last, so a crash cannot hide a loss.
func (s *Store) beginHistory(changes []kv.Change) error {
	s.mark.history = rand.Uint64() | 1
	if err := s.writeAtStart(append(changes, kv.Change{Key: historyKey, Value: encodeWord(s.mark.history)})); err != nil {
		return err
	}
	return storeWord(s.mark.file, historyOffset, s.mark.history)
}
