package blocksync

import "github.com/lanternfield/ringcohort/internal/wire"

// While at most f voters lie or forget, every block that is certified after a commit descends from
// it. A certificate that breaks this shows two histories of the arc, and each may have saved writes.

// Conflicts reports whether a certificate, if it is true, is of another history than this holder's.
func (f *Fetcher) Conflicts(cert *wire.Cert) bool {
	vote := &cert.Vote
	return cert == f.rival || undercuts(cert, f.Log.LastCommit()) || undercuts(f.Voter.High(), cert) ||
		vote.Commit != nil && f.Log.Excludes(wire.BlockName{Height: vote.Committed(), Hash: vote.Commit.Block})
}

// undercuts reports whether a certificate is later than a commit, and too low to descend from it.
func undercuts(cert, commit *wire.Cert) bool {
	return cert != nil && commit != nil && commit.Vote.Commit != nil &&
		cert.Vote.Round.After(commit.Vote.Round) && cert.Vote.Height <= commit.Vote.Committed()
}

// noteRival looks for a certificate that commits fetched blocks which follow another block than the root.
func (f *Fetcher) noteRival(s stretch) {
	root := f.Log.Root()
	if len(s.blocks) == 0 || s.blocks[0].Record().Height != root.Height+1 || s.blocks[0].Record().Parent == root.Hash {
		return
	}
	for _, cert := range s.certs {
		if commit := cert.Record().Vote.Commit; commit != nil && s.through(commit.Block) > 0 {
			f.rival = cert.Record()
		}
	}
}

// ShowHistory sends the members this holder's certificates, so that those of another history stop too.
func (f *Fetcher) ShowHistory() {
	news := &wire.Chain{Cohort: f.Cohort.ID, Commit: f.Log.LastCommit(), High: f.Voter.High()}
	for _, member := range f.Cohort.Members() {
		if member.ID != f.Self {
			f.Send(member.ID, news)
		}
	}
}
