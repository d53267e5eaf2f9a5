package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Life

// Life answers a Submit that has a Since. Its certificate commits a later block, so the arc had a super-majority then.
type Life struct {
	Cert Cert
}

func init() {
	register(177, &Life{})
}

// RunTime is the time of the block that a vote commits. It is 0 for an empty block or an ending: those run
// nothing, so the arc might never void their time.
func (v *Vote) RunTime() Time {
	if v.Commit == nil || v.Commit.ResultCount == 0 || len(v.Commit.Next) > 0 {
		return 0
	}
	return v.Commit.Time
}
