package record

import "time"

// Split says where an answered request's time went.
type Split struct {
	Class     Class
	Due, Wait time.Duration
	// Parts add up to Wait.
	Parts []Part
}

// Part is the time that one cause took, with one kind of message or with none.
type Part struct {
	Cause, Message string
	Took           time.Duration
}

// Add counts some more time in.
func (s *Split) Add(cause, message string, took time.Duration) {
	for i := range s.Parts {
		if part := &s.Parts[i]; part.Cause == cause && part.Message == message {
			part.Took += took
			return
		}
	}
	s.Parts = append(s.Parts, Part{cause, message, took})
}
