package steward

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The peers that answered a steward last may be restored homes, which know nothing of the ring's later cohorts.
// So she also keeps those that she remembered before, and asks them too before she replaces a cohort.

const (
	formerFile = "former-peers.json"
	maxFormer  = 3 * maxRemembered
)

// formerPeers has the latest first.
func (s *Steward) formerPeers() ([]wire.Hint, error) {
	former, err := jsonfile.ReadOptional[[]wire.Hint](s.path(formerFile))
	if err != nil {
		return nil, err
	}
	return *former, nil
}

// replacePeers sets the peers to ask first next time.
func (s *Steward) replacePeers(peers []wire.Hint) error {
	former, err := s.formerPeers()
	if err != nil {
		return err
	}
	all := slices.Clone(peers)
	for _, old := range slices.Concat(s.known.Peers, former) {
		if len(all) < len(peers)+maxFormer && !slices.ContainsFunc(all, func(h wire.Hint) bool { return h.ID == old.ID }) {
			all = append(all, old)
		}
	}
	s.known.Peers = peers
	if slices.Equal(all[len(peers):], former) {
		return nil
	}
	return jsonfile.Write(s.path(formerFile), all[len(peers):], jsonfile.Public)
}
