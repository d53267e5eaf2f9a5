package main

import (
	"fmt"
	"testing"
	"time"
)

func TestAVoterHasSixSecondsToFollowOnlyAHandoffThatKeepsTheVoters(test *testing.T) {
	const second, handoff = time.Second, 100 * time.Second
	for _, c := range []struct {
		name, voter           string        // of the epoch before
		currentBefore, sample time.Duration // when the voter last said that it was current in that epoch
		settled               bool
	}{
		{"a sample in the handoff", "a", handoff - second, handoff, true},
		{"it was already behind", "a", handoff - 7*second, handoff, false},
		{"it stays in the old epoch", "a", handoff + 7*second, handoff + 7*second, false},
		{"the voters changed", "b", handoff - second, handoff, false},
	} {
		p := &peer{id: "a", proc: &proc{}}
		t := &trial{ring: &ring{shape: shape{cohort: 1}, all: []*peer{p}}, sample: map[*peer]*status{p: {}}, taken: c.sample,
			upToDate: map[string]time.Duration{fmt.Sprint(p, "*", uint64(1)): c.currentBefore}}
		t.e.Cohorts = []cohort{{"*", 1, []string{c.voter}, second}, {"*", 2, []string{"a"}, handoff}}
		if why := t.unsettled(); (why == "") != c.settled {
			test.Errorf("%s: unsettled says %q", c.name, why)
		}
	}
}

// A read may see adds of unknown outcome or not, so planting a smaller number in that read breaks nothing.
func TestTheFallOfATallyIsCaughtThoughNoAddWasAnswered(t *testing.T) {
	e := &evidence{Calls: []call{{ID: "twin", Kind: "twin", Code: "unavailable", Steps: []step{{F: "get", Key: "twin/0/a"}}}}}
	for i := range 5 {
		e.Calls = append(e.Calls, call{ID: fmt.Sprint("add", i), Kind: "tally", Code: "unknown", Start: 1, End: 2, Steps: []step{{F: "add", Key: "tally/0/a", Amount: 1}}})
	}
	e.Calls = append(e.Calls, call{ID: "get", Kind: "tally", Code: "ok", Start: 3, End: 4, Steps: []step{{F: "get", Key: "tally/0/a"}}, Results: []result{{Number: 5}}})
	broken := func() int { return len(check(e)["tallies_in_order"].broken) }
	if broken() != 0 {
		t.Fatal("the record is broken as it is")
	}
	for _, s := range spoilTangles(e, func(e *evidence, _ func(*call) bool) *call { return &e.Calls[len(e.Calls)-1] }) {
		if s.promise == "tallies_in_order" {
			s.spoil(e)
		}
	}
	if broken() != 1 {
		t.Errorf("the planted fall broke %d reads", broken())
	}
}
