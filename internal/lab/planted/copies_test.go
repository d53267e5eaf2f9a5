package planted

import "testing"

func TestCopiesNeedEveryRule(t *testing.T) {
	expectCaught(t, "handoff", []removal{
		{"a question is its receiver's", "handoff/vouch.go", "!soundAsk(c.config.Trust, ask)", alwaysFalse, "TestEachReceiverHasOneSnapshotWhateverOthersAsk"},
		{"an old question changes nothing", "handoff/vouch.go", "q.Seq <= held.question.Seq", alwaysFalse, "TestAReplayedQuestionDoesNotMoveALease"},
		{"an answer is to the question asked", "handoff/copy.go", "!sameQuestion(*q, k.question(q.Voter))", alwaysFalse, "TestAnswersToAnotherQuestionAreIgnored"},
		{"strangers get nothing", "handoff/copier.go", "source.Admits(peer)", alwaysTrue, "TestAPeerThatIsNotInvitedGetsNothing"},
		{"no replacement is older", "handoff/height.go", "height < floor", alwaysFalse, "TestAReplacementIsNeverOlderThanTheCopy"},
	})
}
