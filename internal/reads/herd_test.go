package reads_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/merkle"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/roster/rostertest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// getBy has a client of its own read a key, with a grant, and gives its query.
func (v *voter) getBy(client byte, grant *wire.Grant, key int) wire.Query {
	query := wire.Query{App: v.Ring.Grant.Card.App, Nonce: wire.ID{client}, Ops: []wire.Op{{Kind: wire.OpGet, Name: v.Ring.NameIn(ring.Arc{}, key)}}}
	v.server.Read(host.Sender{Addr: host.Addr{ID: wire.Key{client}}, Grant: grant}, &wire.Read{Cohort: v.Cohort.ID, Queries: []wire.Query{query}})
	return query
}

func TestEqualReadsShareAQueryWhoseNonceComesFromEach(t *testing.T) {
	voters := cohort(t)
	lead := voters[0]
	gatherer, grant, stranger := lead.server.Lead(lead, lead), &lead.Ring.Grant, lead.Ring.Grant
	stranger.Card.App[0]++
	own := []wire.Query{lead.getBy(1, grant, 1), lead.getBy(2, grant, 1), lead.getBy(3, grant, 1), lead.getBy(4, grant, 2)}
	lead.getBy(5, &stranger, 1)
	gatherer.Send()
	lead.getBy(6, grant, 1) // its round has left

	var round *wire.ReadRound
	for _, letter := range lead.Sent {
		if m, ok := letter.Message.(*wire.ReadRound); ok {
			round = m
		}
	}
	require.Len(t, round.Queries, 2)
	answers := lead.gather(voters)
	require.Len(t, answers, len(own), "neither the stranger nor the late reader has one")
	for i, m := range answers {
		require.NoError(t, lead.Cohort.CheckAnswers(lead.Trust, m))
		p, asked := m.Answers[0], own[i]
		require.Equal(t, asked.Hash(), p.Asked())
		if s := p.Shared; i < 3 {
			require.True(t, merkle.Proves(s.Root, s.Count, s.Query, s.Index, s.Path))
			asked.Nonce = wire.SharedNonce(s.Root)
		}
		require.Equal(t, asked.Hash(), p.Answer.Query)
	}
}

func TestReadersOfALargeValueEachWaitForTheWindow(t *testing.T) {
	lead := cohort(t)[0]
	write := lead.Add(lead.Log.Root(), wire.Round{Step: 1}, lead.Put(1, 512<<10))
	lead.Log.Commit(write, lead.Certify(lead.Add(write, wire.Round{Step: 2})))
	gatherer := lead.server.Lead(lead, lead)
	for client := range byte(20) {
		lead.getBy(1+client, &lead.Ring.Grant, 1)
	}
	round := gatherer.Take()
	require.Equal(t, wire.ID{1}, round.Queries[0].Nonce)
	require.Equal(t, 20, len(round.Queries)+gatherer.Waiting())
	coming, _ := rostertest.Take[*wire.Coming](lead.Holder)
	require.Len(t, coming, 1)
}
