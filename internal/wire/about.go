package wire

// internal is a message between the holders of one cohort.
type internal interface{ about() Hash }

// About is the cohort whose replica a message is for, if it is one that holders send each other.
func About(m Message) (cohort Hash, ok bool) {
	if m, ok := m.(internal); ok {
		return m.about(), true
	}
	return Hash{}, false
}
