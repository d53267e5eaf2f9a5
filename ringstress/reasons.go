//go:build !earlier

package main

import "github.com/lanternfield/ringcohort"

func init() {
	reasonOf = func(e *ringcohort.Error) ringcohort.Code { return e.Reason }
	errUnconfirmed = ringcohort.ErrUnconfirmed
}
