package planted

import "testing"

func TestEvidenceNeedsEveryRule(t *testing.T) {
	expectCaught(t, "evidence", []removal{
		{"more than f witnesses", "evidence/evidence.go", "len(m.Witnesses) <= cohort.Faults()", alwaysFalse, "TestNeglectNeedsMoreThanFVoters"},
		{"a witness counts once", "evidence/evidence.go", "seats&(1<<seat) != 0", alwaysFalse, "TestNeglectNeedsMoreThanFVoters"},
		{"a retired cohort bears no witness", "evidence/book.go", "lineage.Retired(b.trust, cohort)", alwaysFalse, "TestARetiredCohortBearsNoWitness"},
	})
}
