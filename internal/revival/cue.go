package revival

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func cueDigest(t *identity.Trust, cue wire.Cue) wire.Hash {
	cue.Signature = wire.Signature{}
	return t.Digest("cue", &cue)
}

// CheckCue reports whether a present steward signed a cue.
func CheckCue(t *identity.Trust, cue *wire.Cue) bool {
	return t.IsSteward(cue.Root) && t.Holds(identity.Claim{Key: cue.Root, Digest: cueDigest(t, *cue), Signature: cue.Signature})
}

// TurnIn is the turn of a member that a cue is good for.
func TurnIn(cue *wire.Cue, member wire.Key) uint64 {
	i := slices.IndexFunc(cue.Turns, func(turn wire.Turn) bool { return turn.Member == member })
	if i < 0 {
		return 0
	}
	return cue.Turns[i].Number
}

// DrawOf is the part of a turn that stays the same until its member next doubts its disk.
func DrawOf(turn uint64) uint64 { return turn / draws }

// SignPresence completes a holder's answer to a cue.
func SignPresence(t *identity.Trust, signer identity.Signer, presence *wire.Presence) {
	presence.Signature = signer.Sign(presenceClaim(t, *presence).Digest)
}

func presenceClaim(t *identity.Trust, presence wire.Presence) identity.Claim {
	claim := identity.Claim{Key: presence.Turn.Member, Signature: presence.Signature}
	presence.Signature = wire.Signature{}
	claim.Digest = t.Digest("presence", &presence)
	return claim
}

// Headcount is what a recovery could expect, judged before anyone is halted.
type Headcount struct {
	// Present counts the members that can give a statement, and Halted those that an earlier order stopped.
	Present, Halted int
	// Of the others that answered, Astray are in another cohort, Syncing wait for their disks, and Outdated give no testimony.
	Astray, Syncing, Outdated int
	// Survivors and Bears are as in a Plan.
	Survivors, Bears int
	// Rivalled and Forked are as in a Plan.
	Rivalled bool
	Forked   []wire.Key
	// Unfenced is what Plan.Weigh would say if all who are present were to halt.
	Unfenced error
}

// Uncounted says which members answered in vain, or is nil.
func (h Headcount) Uncounted() (err error) {
	if h.Astray+h.Syncing > 0 {
		err = fmt.Errorf("some members run but cannot help: %d missed a change of cohort and did not catch up, and %d cannot write to disk", h.Astray, h.Syncing)
	}
	if h.Outdated > 0 {
		err = errors.Join(err, fmt.Errorf("%d members do not say which recoveries they know of: have their owners install this release", h.Outdated))
	}
	return err
}

// Headcount weighs the answers so far. rivals are as for Plan.Beside, and those that members name are added.
func (c *Canvass) Headcount(rivals ...wire.Cohort) Headcount {
	count := c.sortAnswers()
	var survivors []wire.Key
	var next []wire.Cohort
	named := map[wire.Hash]int{}
	for member, presence := range c.present {
		if !c.canHalt(member) || c.IsEmpty(member) {
			continue
		}
		if !presence.Blank {
			survivors = append(survivors, member)
		}
		// A handoff is not proved here, so a few liars must not be able to invent one.
		id := (&wire.Tip{Next: presence.Next}).Hash()
		named[id]++
		if 2*named[id] > count.Present {
			next = presence.Next
		}
	}
	count.Survivors, count.Bears = bound(c.lost, next, survivors)
	if spare := mayHide(c.lost, next, survivors); spare < 0 {
		count.Bears = min(count.Bears, spare)
	}
	testimony, stored := c.Testimony()
	for _, word := range testimony {
		if word.Forked {
			count.Forked = append(count.Forked, word.Holder)
		}
	}
	rivals = slices.Concat(rivals, stored)
	count.Rivalled = bearsBeside(rivals, survivors) < 0
	count.Unfenced = checkFenced(c.trust, c.lost, next, rivals, c.canHalt)
	return count
}

func (c *Canvass) sortAnswers() (count Headcount) {
	for member, presence := range c.present {
		if presence.Halted {
			count.Halted++
		}
		switch {
		case c.canHalt(member) && c.IsEmpty(member):
		case c.canHalt(member):
			count.Present++
		case presence.Cohort != c.lost.ID && !presence.Halted:
			count.Astray++
		case c.synced[member]:
			count.Outdated++
		default:
			count.Syncing++
		}
	}
	return count
}
