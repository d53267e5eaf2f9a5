package wire

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:65536
//msgp:tuple Link
//msgp:ignore Lineage
//msgp:vartuple lineageFields

// Link is a past cohort and the certificate that ended its epoch, or a bridge from it to a later one.
type Link struct {
	Cohort Cohort
	End    Cert
}

// Lineage leads from an anchor of a charter or checkpoint, through Links, to Cohort.
type Lineage lineageFields

type lineageFields struct {
	// Checkpoints are those that the receiver may lack, oldest first.
	Checkpoints []SignedCharter
	Links       []Link
	Cohort      Cohort
	// Anchors are for a receiver that has only its checkpoint's Outline.
	Anchors []AnchorPath
}

// MarshalMsg leaves out empty Anchors.
func (l *Lineage) MarshalMsg(buf []byte) ([]byte, error) {
	return appendOptional(buf, (*lineageFields)(l), len(l.Anchors) == 0)
}

// UnmarshalMsg reads either form.
func (l *Lineage) UnmarshalMsg(data []byte) ([]byte, error) {
	l.Anchors = nil
	return parseOptional(data, (*lineageFields)(l), 4)
}

// Msgsize bounds the encoded size.
func (l *Lineage) Msgsize() int { return (*lineageFields)(l).Msgsize() }
