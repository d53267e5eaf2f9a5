package check

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/record"
)

func TestAnEmptyRunChecksNothing(t *testing.T) {
	for _, p := range newStory(t).verdict(t).Promises {
		if p.Name != "no_crashes" {
			require.Equal(t, Unchecked, p.Status, p.Name)
		}
	}
}

func TestLinearizable(t *testing.T) {
	judge(t, "linearizable",
		tale{"reads during a write see either value", Held, func(s *story) {
			s.do(0, 1, put(x, 1, 10))
			s.do(2, 9, put(x, 2, 20))
			s.do(3, 4, got(x, 1, 10))
			s.do(5, 6, got(x, 2, 20))
		}},
		tale{"a trim of nothing leaves a doubtful first item", Held, func(s *story) {
			s.do(0, 1, appended(1, 0, 0)).ends(record.Unknown)
			s.do(2, 3, edited("trim", noItem, 0, 50, 1))
		}},
		tale{"a stale read", Broken, func(s *story) {
			s.do(0, 1, put(x, 1, 10))
			s.do(2, 3, put(x, 2, 20))
			s.do(4, 5, got(x, 1, 10))
		}},
		tale{"not found after a write", Broken, func(s *story) { s.do(0, 1, put(x, 1, 10)); s.do(2, 3, got(x, 0, 0)) }},
		tale{"not found after a doubtful delete", Held, func(s *story) {
			s.do(0, 1, put(x, 1, 10))
			s.do(1, 2, del(x)).ends(record.Unknown)
			s.do(3, 4, got(x, 1, 10))
			s.do(5, 6, got(x, 0, 0))
		}},
		tale{"a value that nobody wrote", Broken, func(s *story) { s.do(0, 1, put(x, 1, 10)); s.do(2, 3, got(x, record.Corrupt, 10)) }},
		tale{"a version used again", Broken, func(s *story) { s.do(0, 1, put(x, 1, 10)); s.do(2, 3, del(x)); s.do(4, 5, put(x, 2, 10)) }},
		tale{"a doubtful write lands late", Held, func(s *story) {
			s.do(0, 1, put(x, 1, 10)).ends(record.Abandoned)
			s.do(2, 3, got(x, 0, 0))
			s.do(4, 5, got(x, 1, 10))
		}},
		tale{"a doubtful write comes and goes", Broken, func(s *story) {
			s.do(0, 1, put(x, 1, 10)).ends(record.Unknown)
			s.do(2, 3, got(x, 1, 10))
			s.do(4, 5, got(x, 0, 0))
		}},
		tale{"two winners of one compare-and-set", Broken, func(s *story) {
			s.do(0, 2, put(x, 1, 10)).ifVersion(x, 0)
			s.do(0, 2, put(x, 2, 20)).ifVersion(x, 0)
		}},
		tale{"a check fails for no reason", Broken, func(s *story) {
			s.do(0, 1, put(x, 1, 10))
			s.do(2, 3, put(x, 2, 0)).ifVersion(x, 10).ends(record.CheckFailed)
		}},
		tale{"a check fails because of a write that nobody saw", Held, func(s *story) {
			s.do(0, 1, put(x, 1, 10))
			s.do(1, 2, put(x, 3, 0)).ends(record.Unknown)
			s.do(2, 3, put(x, 2, 0)).ifVersion(x, 10).ends(record.CheckFailed)
		}},
		tale{"an overdraft", Broken, func(s *story) { s.accounts(); s.transfer(0, 2, 7); s.transfer(0, 2, 7) }},
		tale{"an overdraft refused", Held, func(s *story) { s.accounts(); s.transfer(0, 2, 7); s.transfer(0, 2, 7).ends(record.CheckFailed) }},
		tale{"a covered transfer refused", Broken, func(s *story) { s.accounts(); s.transfer(0, 2, 7).ends(record.CheckFailed) }},
		tale{"a balance within bounds that no adds give", Broken, func(s *story) {
			s.do(0, 1, add(ada, 10))
			s.do(2, 9, add(ada, 4))
			s.do(3, 4, balance(ada, 12, 50))
		}},
		tale{"a list is edited", Held, func(s *story) {
			s.do(0, 1, appended(1, 10, 1))
			s.do(1, 2, appended(2, 0, 0)).ends(record.Unknown)
			s.do(2, 3, appended(3, 30, 3))
			s.do(4, 5, appended(4, 40, 4))
			s.do(6, 7, edited("trim", 30, 0, 50, 1))
			s.do(8, 9, edited("replace", 40, 5, 60, 1))
			s.do(8, 9, edited("remove", 10, 0, 0, 0)).ends(record.CheckFailed)
			s.final(items(60, 40, 5))
		}},
		tale{"a page skips an item", Broken, func(s *story) {
			s.do(0, 1, appended(1, 10, 1))
			s.do(2, 3, appended(2, 20, 2))
			s.do(4, 5, items(20, 20, 2)).Results[0].Number = 2
		}},
		tale{"nothing was answered", Unchecked, func(s *story) { s.do(0, 1, put(x, 1, 10)).ends(record.Unknown) }},
	)
}

func TestSavedWrites(t *testing.T) {
	two := func(s *story) { s.do(0, 1, put(x, 1, 10)); s.do(2, 3, put(x, 2, 20)) }
	judge(t, "saved_writes",
		tale{"overwritten", Held, func(s *story) { two(s); s.final(got(x, 2, 20)) }},
		tale{"rolled back", Broken, func(s *story) { two(s); s.final(got(x, 1, 10)) }},
		tale{"vanished", Broken, func(s *story) { two(s); s.final(got(x, 0, 0)) }},
		tale{"deleted", Held, func(s *story) { two(s); s.do(2, 4, del(x)); s.final(got(x, 0, 0)) }},
		tale{"back from the dead", Broken, func(s *story) { two(s); s.do(4, 5, del(x)); s.final(got(x, 2, 20)) }},
		tale{"an item lost", Broken, func(s *story) {
			s.do(0, 1, appended(1, 10, 1))
			s.do(2, 3, appended(2, 20, 1))
			s.final(items(20, 20, 2))
		}},
		tale{"an add lost", Broken, func(s *story) { s.accounts(); s.do(0, 1, add(ada, 5)); s.final(balance(ada, 10, 9)) }},
		tale{"never read back", Unchecked, two},
	)
}

func TestReceipts(t *testing.T) {
	judge(t, "valid_receipts",
		tale{"valid", Held, func(s *story) { s.do(0, 1, put(x, 1, 10)) }},
		tale{"false", Broken, func(s *story) { s.do(0, 1, put(x, 1, 10)).Proof = record.InvalidReceipt }},
		tale{"missing", Broken, func(s *story) { s.do(0, 1, put(x, 1, 10)).Proof = record.NoReceipt }},
	)
}

func TestWholeTransactions(t *testing.T) {
	swap := func(s *story) { s.do(0, 1, put(x, 1, 0), put(y, 2, 0)).ends(record.Unknown); s.do(2, 3, got(x, 1, 10)) }
	audit := func(a, b int64) func(*story) {
		return func(s *story) { s.accounts(); s.transfer(0, 9, 3); s.do(1, 2, balance(ada, a, 9), balance(bo, b, 9)) }
	}
	judge(t, "whole_transactions",
		tale{"both writes", Held, func(s *story) { swap(s); s.final(got(x, 1, 10), got(y, 2, 10)) }},
		tale{"one of two writes", Broken, func(s *story) { swap(s); s.final(got(x, 1, 10), got(y, 0, 0)) }},
		tale{"a read before a transfer", Held, audit(10, 10)},
		tale{"a read after a transfer", Held, audit(7, 13)},
		tale{"a read of half a transfer", Broken, audit(7, 10)},
	)
}

func TestStrictlySerializable(t *testing.T) {
	both := func(s *story) { s.do(0, 1, put(x, 1, 10), put(y, 2, 10)) }
	judge(t, "strictly_serializable",
		tale{"in turn", Held, func(s *story) {
			both(s)
			s.do(2, 5, got(x, 1, 10), put(y, 3, 20))
			s.do(2, 5, got(y, 3, 20), put(x, 4, 20))
		}},
		tale{"write skew", Broken, func(s *story) {
			both(s)
			s.do(2, 5, put(y, 3, 20)).ifVersion(x, 10)
			s.do(2, 5, got(y, 2, 10), put(x, 4, 20))
		}},
		tale{"a partial read", Broken, func(s *story) { both(s); s.do(0, 1, got(x, 1, 10), got(y, 0, 0)) }},
		tale{"one key is read before the other is written", Broken, func(s *story) {
			s.do(0, 9, put(x, 1, 10), put(y, 2, 10))
			s.do(1, 2, got(x, 1, 10))
			s.do(3, 4, got(y, 0, 0))
		}},
		tale{"a read sees the later of two writes alone", Broken, func(s *story) {
			s.do(0, 9, got(x, 0, 0), got(y, 2, 10))
			s.do(1, 2, put(x, 1, 10))
			s.do(3, 4, put(y, 2, 10))
		}},
		tale{"single keys", Unchecked, func(s *story) { s.do(0, 1, put(x, 1, 10)) }},
	)
}

// Adds return no version when all arcs are asked at once, so only the balances show their order.
func TestSerializableWithoutVersions(t *testing.T) {
	both := func(s *story, start, end float64, amount int64) *call {
		return s.do(start, end, add(ada, amount), add(bo, amount))
	}
	twoAdds := func(x, y int64) func(*story) {
		return func(s *story) {
			s.accounts()
			both(s, 0, 9, 1)
			both(s, 0, 9, 2)
			s.do(1, 8, balance(ada, x, 50))
			s.do(1, 8, balance(bo, y, 50))
		}
	}
	aroundAnother := func(x int64) func(*story) {
		return func(s *story) {
			s.accounts()
			both(s, 0, 9, 1)
			s.do(1, 2, add(ada, 2))
			s.do(3, 4, balance(bo, 10, 5))
			s.do(0, 9, balance(ada, x, 50))
		}
	}
	half := func(outcome record.Outcome, y int64) func(*story) {
		return func(s *story) {
			s.accounts()
			if c := s.transfer(0, 9, 3); outcome != record.OK {
				c.ends(outcome)
			}
			s.do(1, 2, balance(ada, 7, 50))
			s.do(3, 4, balance(bo, y, 50))
		}
	}
	shortLived := func(pivot record.Token, version uint64) func(*story) {
		return func(s *story) {
			s.do(1, 2, put(x, 1, 10), put(y, 2, 10))
			s.do(3, 4, del(x), put(y, 3, 20))
			s.do(0, 9, got(x, 0, 0), got(y, pivot, version))
		}
	}
	threeLegs := func(third int64) func(*story) {
		return func(s *story) {
			s.accounts()
			s.do(-2, -1, add(cy, 10))
			s.do(0, 9, add(ada, -3), add(bo, 1), add(cy, 2), appended(1, 10, 1))
			s.do(1, 2, items(10, 10, 1))
			s.do(3, 4, balance(cy, third, 50))
		}
	}
	judge(t, "strictly_serializable",
		tale{"two reads see the same one of two transactions", Held, twoAdds(11, 11)},
		tale{"two reads each see another of two transactions", Broken, twoAdds(11, 12)},
		tale{"a transaction after an acknowledged one", Held, aroundAnother(12)},
		tale{"a transaction both before and after an acknowledged one", Broken, aroundAnother(11)},
		tale{"a later read sees the other half", Held, half(record.OK, 13)},
		tale{"a later read misses the other half", Broken, half(record.OK, 10)},
		tale{"a later read sees the other half of an unanswered transfer", Held, func(s *story) { half(record.Unknown, 13)(s); s.transfer(10, 11, 1) }},
		tale{"a later read misses the other half of an unanswered transfer", Broken, half(record.Unknown, 10)},
		tale{"a short-lived key is gone, and the pivot knows", Held, shortLived(3, 20)},
		tale{"a short-lived key looks unchanged, and the pivot saw it made", Broken, shortLived(2, 10)},
		tale{"a payment is in the history and in the balance", Held, threeLegs(12)},
		tale{"a payment is in the history and not yet in a balance", Broken, threeLegs(10)},
		tale{"an unanswered payment moved money and left no history", Broken, func(s *story) {
			s.accounts()
			s.do(0, 5, add(ada, -3), add(bo, 3), appended(1, 0, 0)).ends(record.Unknown)
			s.do(6, 7, balance(ada, 7, 50), balance(bo, 13, 50))
			s.final(got(list, 0, 0))
		}},
		tale{"two reads of both accounts add up, and disagree on the order", Broken, func(s *story) {
			s.accounts()
			s.do(-2, -1, add(cy, 10))
			s.transfer(0, 9, 1)
			s.do(0, 9, add(cy, 5))
			s.do(1, 8, balance(ada, 9, 50), balance(cy, 10, 5))
			s.do(1, 8, balance(bo, 10, 5), balance(cy, 15, 50))
		}},
	)
}

func TestCoverageLeavesOutKeysThatWereNotSampled(t *testing.T) {
	s := newStory(t)
	s.accounts()
	s.transfer(0, 1, 3)
	for i := range 3 {
		s.do(float64(i), 9, add(ada, -1), add(cy, 1))
	}
	r := s.finish()
	r.Keys[2].Sampled = false
	v, err := Run(r)
	require.NoError(t, err)
	p := v.promise("strictly_serializable")
	require.Equal(t, []any{Held, 1, 3, 0.25}, []any{p.Status, p.Checked, p.Skipped, p.Coverage})
}

func TestAppliedOnce(t *testing.T) {
	judge(t, "applied_once",
		tale{"the first outcome", Held, func(s *story) { s.do(2, 3, put(x, 1, 10)).resends(s.do(0, 1, put(x, 1, 10))) }},
		tale{"a second version", Broken, func(s *story) { s.do(2, 3, put(x, 1, 20)).resends(s.do(0, 1, put(x, 1, 10))) }},
		tale{"a second verdict", Broken, func(s *story) {
			s.do(2, 3, put(x, 1, 10)).resends(s.do(0, 1, put(x, 1, 0)).ends(record.CheckFailed))
		}},
		tale{"an item twice", Broken, func(s *story) { s.do(0, 1, appended(1, 0, 0)).ends(record.Unknown); s.final(items(20, 10, 1, 20, 1)) }},
		tale{"nothing resent", Unchecked, func(s *story) { s.do(0, 1, put(x, 1, 10)) }},
	)
}

func TestMoney(t *testing.T) {
	ending := func(balances ...action) func(*story) {
		return func(s *story) { s.accounts(); s.transfer(0, 1, 3).ends(record.Unknown); s.final(balances...) }
	}
	judge(t, "money_conserved",
		tale{"applied", Held, ending(balance(ada, 7, 9), balance(bo, 13, 9))},
		tale{"not applied", Held, ending(balance(ada, 10, 9), balance(bo, 10, 9))},
		tale{"half applied", Broken, ending(balance(ada, 7, 9), balance(bo, 10, 9))},
		tale{"an account unread", Unchecked, ending(balance(ada, 7, 9))},
	)
}

func TestUnavailableMeansNotApplied(t *testing.T) {
	refuse := func(s *story) *call { return s.do(0, 1, put(x, 1, 0)).ends(record.Unavailable) }
	judge(t, "unavailable_not_applied",
		tale{"absent", Held, func(s *story) { refuse(s); s.final(got(x, 0, 0)) }},
		tale{"present", Broken, func(s *story) { refuse(s); s.final(got(x, 1, 10)) }},
		tale{"applied by a resend", Unchecked, func(s *story) { s.do(2, 3, put(x, 1, 10)).resends(refuse(s)); s.final(got(x, 1, 10)) }},
		tale{"money moved", Broken, func(s *story) {
			s.accounts()
			s.transfer(0, 1, 3).ends(record.Unavailable)
			s.final(balance(ada, 7, 9), balance(bo, 13, 9))
		}},
	)
}

func TestRefusals(t *testing.T) {
	refusal := func(end float64, outcome record.Outcome) func(*story) {
		return func(s *story) { s.do(0, end, got(x, 0, 0)).ends(outcome) }
	}
	stalled := func(span time.Duration) func(*story) {
		return func(s *story) {
			call := s.do(0, 7, got(x, 0, 0))
			call.Stalled = span
			call.ends(record.Unavailable)
		}
	}
	judge(t, "refusals_on_time",
		tale{"at the timeout", Held, refusal(5, record.Unavailable)},
		tale{"late", Broken, refusal(5.1, record.Unavailable)},
		tale{"late while its process could not run", Undecided, stalled(2 * time.Second)},
		tale{"later than its process", Broken, stalled(time.Second)},
		tale{"never", Broken, refusal(60, record.Hung)},
		tale{"not retryable", Broken, refusal(1, "denied")},
		tale{"none", Unchecked, refusal(1, record.CheckFailed)},
	)
}

func TestTheLongestOutage(t *testing.T) {
	s := newStory(t)
	s.do(1, 31, got(y, 0, 0)).Cold = true
	for _, at := range []float64{10, 14, 20, 100} {
		s.do(at, at+5, got(x, 0, 0)).ends(record.Unavailable)
	}
	s.do(22, 23, got(x, 0, 0))
	require.Equal(t, Outage{Key: "m0 of app 0", From: 10 * time.Second, Span: 13 * time.Second}, s.verdict(t).Outage)
}
