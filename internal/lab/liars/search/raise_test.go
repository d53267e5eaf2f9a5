package search

import "testing"

func TestNoLiarExploitsARaiseOfTheStandbys(t *testing.T) { expectNothingFound(t, RaisedSeats, 20) }
