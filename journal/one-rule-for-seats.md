# One rule for seats

**Seats are filled from standbys, and standbys are refilled slowly. No peer votes without a whole copy.**

## The problem

[Seat first](seat-first.md) gave a lost voter's seat to a peer that was still copying. That named the cohort within the minute, but the arc could spare no more voters than before, and the lost voter was no help when it returned.
So it made outages ([J27](bugs/J27-an-arc-waits-for-a-copy.md), [R914](bugs/R914-unseated-voters-end-no-outage.md)). With 13 standbys it is seldom reached at all: an arc must lose 14 of its 32 holders.

## What went

| Deleted | It was for |
|---|---|
| Seating without a copy, its two time limits, and keeping the coordinator on for it | the minute |
| The newcomer's probe, its record on the disk and its model | letting such a peer vote without 13 others |
| A holder's ranking of copies by what each receiver says it lacks | ending the outages that seat first made |

| Kept | Why |
|---|---|
| A voter's word that it has no copy | A wiped voter is then replaced as an absent one, and not barred for failing to vote. While that word stands, its answer that it is behind counts as silence, or a liar could keep a seat and never vote |
| Inviting up to 25 holders when a seat has no taker | Without it f liars that never finish a copy hold a seat up for their full time |
| The turn of one in eight for copies that can wait | [Trickling](trickle.md) says why |

## What it costs

With no standby left the old faults are back, as [E32](bugs/E32-a-seat-without-a-vote.md): the seat waits for a copy, and three copies that end 30 s apart make three changes. Waiting for all of them would keep to two, but one liar could then hold every seat up.
An arc that loses 4 voters with no standby, and 3 more before a copy ends, now stays out until one of those 7 returns or the stewards recover it. Seat first brought it back when a copy ended, but not when they returned.

## A bug that seat first hid

Inviting more holders had stopped working. Once an honest one was ready, the seat counted as having a taker, which ended the invitations, so that the taker was no longer named. Six liars then held a seat up for 184 s.
The invitations now last until the seat is filled, and `TestStrangersThatNeverFinishACopyDoNotHoldUpASeat` passes without seat first.
