package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Poll

// Poll asks a voter for its present view. It answers with a SeatReport that bears the poll's Time.
type Poll struct {
	Cohort Hash
	Time   Time
}

func init() { register(87, &Poll{}) }
