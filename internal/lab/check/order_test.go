package check

import (
	"math/rand/v2"
	"testing"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/record"
)

// bank tells of n requests to some accounts of a store that is right: payments of two or three legs that
// return no balance, and reads of one account or two. About overlap of them are open at once.
func bank(s *story, random *rand.Rand, accounts, n int, overlap float64, doubtEvery int) {
	balances, versions := make([]int64, accounts), make([]uint64, accounts)
	key := func(i int) record.Key { return record.Key{Data: ada.Data, N: int32(i)} }
	for i := range accounts {
		balances[i], versions[i] = 10_000, 5
		s.do(-200, -199, add(key(i), balances[i]))
	}
	for i := range n {
		at, chosen := float64(i)/100, random.Perm(accounts)
		do := func(actions []action) *call {
			return s.do(at-random.Float64()*overlap/150, at+random.Float64()*overlap/300, actions...)
		}
		var actions []action
		if random.IntN(2) == 0 {
			for _, a := range chosen[:1+random.IntN(2)] {
				actions = append(actions, balance(key(a), balances[a], versions[a]))
			}
			do(actions)
			continue
		}
		var total int64
		for _, a := range chosen[1 : 2+random.IntN(2)] {
			amount := 1 + random.Int64N(10)
			actions, total = append(actions, add(key(a), amount)), total+amount
		}
		actions = append(actions, add(key(chosen[0]), -total))
		if c := do(actions); random.IntN(doubtEvery) == 0 && c.ends(record.Unknown) != nil && random.IntN(2) == 0 {
			continue
		}
		for _, leg := range actions {
			balances[leg.Key.N] += leg.Amount
			versions[leg.Key.N] = uint64(10 * (i + 1))
		}
	}
}

func TestTheOrderAgreesWithAFullSearch(t *testing.T) {
	verdicts := map[Status]int{}
	for seed := range uint64(200) {
		s, random := newStory(t), rand.New(rand.NewPCG(seed, 0))
		bank(s, random, 3, 12, 8, 5)
		for range random.IntN(3) { // moving a request in time often makes the history wrong
			c, by := s.calls[random.IntN(len(s.calls))], seconds(random.Float64()/5-0.1)
			c.Start, c.End = c.Start+by, c.End+by
		}
		h, p := historyOf(s), Promise{}
		checkSerializable(h, &p)
		p.conclude()
		require.NotEqual(t, Undecided, p.Status, "seed %d", seed)
		require.Equal(t, searchJointly(h.keys) == porcupine.Illegal, p.Status == Broken, "seed %d: %q", seed, p.Examples)
		if p.Skipped == 0 || p.Status == Broken {
			verdicts[p.Status]++
		}
	}
	require.Greater(t, verdicts[Held], 100)
	require.Greater(t, verdicts[Broken], 30)
}

func TestEveryPaymentOfABusyBankIsCovered(t *testing.T) {
	s := newStory(t)
	bank(s, rand.New(rand.NewPCG(1, 0)), 40, 5000, 30, 100)
	p := s.verdict(t).promise("strictly_serializable")
	require.Equal(t, Held, p.Status, "%q", p.Examples)
	require.Greater(t, p.Checked, 3500)
	require.Zero(t, p.Skipped)
}

// After an outage, only the balances say which of many unanswered transfers were applied.
func TestTransfersLeftInDoubtByAnOutageAreDecided(t *testing.T) {
	for seed := range uint64(40) {
		s, random := newStory(t), rand.New(rand.NewPCG(seed, 0))
		balances := make([]int64, 4)
		key := func(i int) record.Key { return record.Key{Data: ada.Data, N: int32(i)} }
		for i := range balances {
			balances[i] = 20
			s.do(-2, -1, add(key(i), 20))
		}
		for i := range 20 {
			pair, amount := random.Perm(4), 1+random.Int64N(10)
			s.do(float64(i), float64(i+5), add(key(pair[0]), -amount), add(key(pair[1]), amount)).ends(record.Unknown)
			if random.IntN(3) == 0 && balances[pair[0]] >= amount {
				balances[pair[0]], balances[pair[1]] = balances[pair[0]]-amount, balances[pair[1]]+amount
			}
		}
		s.do(30, 31, add(key(0), 1), add(key(1), 1), add(key(2), 1), add(key(3), 1))
		for i := range balances {
			s.final(balance(key(i), balances[i]+1, 100))
		}
		p := s.verdict(t).promise("strictly_serializable")
		require.Equal(t, Held, p.Status, "seed %d", seed)
	}
}

// Each is one app's part of a simulated run, with 32 to 40 writes unanswered. A solver has shown them sound.
func TestAnOrderIsFoundForTheHardestKnownHistories(t *testing.T) {
	for _, seed := range []string{"61399", "63400", "63565"} {
		t.Run(seed, func(t *testing.T) {
			t.Parallel()
			r, err := record.Load("testdata/undecided-" + seed + ".gob.gz")
			require.NoError(t, err)
			var p Promise
			checkSerializable(newHistory(r.Scenario, pointersTo(r.Keys), pointersTo(r.Ops)), &p)
			p.conclude()
			require.Equal(t, Held, p.Status, "%q", p.Examples)
			require.Zero(t, p.Skipped)
		})
	}
}

func pointersTo[T any](all []T) (pointers []*T) {
	for i := range all {
		pointers = append(pointers, &all[i])
	}
	return pointers
}
