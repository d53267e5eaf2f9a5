package placement

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// wordLasts bounds the replay of a voter's signed word, and allows for its clock.
const wordLasts = 3 * time.Minute

func inviteClaim(t *identity.Trust, m wire.Invite) identity.Claim {
	signature := m.Signature
	m.Signature = wire.Signature{}
	return identity.Claim{Key: m.Voter, Digest: t.Digest("invite", &m), Signature: signature}
}

func readinessClaim(t *identity.Trust, m wire.Readiness) identity.Claim {
	signature := m.Signature
	m.Signature = wire.Signature{}
	return identity.Claim{Key: m.Peer, Digest: t.Digest("readiness", &m), Signature: signature}
}

func reportClaim(t *identity.Trust, m wire.SeatReport) identity.Claim {
	signature := m.Signature
	m.Signature = wire.Signature{}
	return identity.Claim{Key: m.Voter, Digest: t.Digest("seat report", &m), Signature: signature}
}

func noRoomClaim(t *identity.Trust, m wire.NoRoom) identity.Claim {
	signature := m.Signature
	m.Signature = wire.Signature{}
	return identity.Claim{Key: m.Voter, Digest: t.Digest("no room", &m), Signature: signature}
}

// maxSightings bounds a report, and how many peers a voter watches for one arc.
func maxSightings(settings wire.Settings) int {
	return min(4*Floor(settings)+16, 256)
}

// checkReports checks that reports are of this cohort, by different voters, and recent at a time.
func checkReports(t *identity.Trust, cohort *lineage.Cohort, reports []wire.SeatReport, at wire.Time) error {
	claims := make([]identity.Claim, 0, len(reports))
	for _, report := range reports {
		repeated := slices.ContainsFunc(claims, func(c identity.Claim) bool { return c.Key == report.Voter })
		switch {
		case report.Cohort != cohort.ID || cohort.Seat(report.Voter) < 0 || repeated:
			return errors.New("the reports are not those of different voters of the cohort")
		case report.Time < at.Add(-wordLasts):
			return errors.New("a report is out of date")
		case len(report.Sightings) > maxSightings(t.Charter().Settings) || namesAPeerTwice(report.Sightings):
			return errors.New("a report is malformed")
		}
		claims = append(claims, reportClaim(t, report))
	}
	if !t.Verify(claims...) {
		return errors.New("a report's signature is false")
	}
	return nil
}

func namesAPeerTwice(sightings []wire.Sighting) bool {
	named := make(map[wire.Key]bool, len(sightings))
	for _, seen := range sightings {
		named[seen.Member.ID] = true
	}
	return len(named) < len(sightings)
}

// CheckEnding checks that the cohorts that a block hands over to follow from its reports. A checkpoint may have raised the
// number of standbys, and other voters may lack it. So it takes fewer places too, down to those that are filled. See models/settings.pml.
func CheckEnding(t *identity.Trust, cohort *lineage.Cohort, block *wire.Block) error {
	if err := checkReports(t, cohort, block.Reports, block.Time); err != nil {
		return err
	}
	settings := t.Charter().Settings
	least := min(int(settings.Standbys), max(int(t.Chain()[0].Charter.Settings.Standbys), len(cohort.Standbys)))
	for places := int(settings.Standbys); places >= least; places-- {
		settings.Standbys = uint8(places)
		if next := Decide(settings, cohort, block.Reports); next != nil && slices.EqualFunc(next, block.Next, sameChoice) {
			return nil
		}
	}
	return errors.New("the next cohort does not follow from the voters' reports")
}
