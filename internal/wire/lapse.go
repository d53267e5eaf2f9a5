package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple HaltQuery NotHalted RollCall

// HaltQuery asks a member whether the stewards may have recovered an arc from it.
type HaltQuery struct {
	Arc           Arc
	Generation    uint32
	Asker, Member Key
	Nonce         ID
}

// NotHalted is the member's word that it has neither halted in the generation nor heard of a later one.
type NotHalted struct {
	Query     HaltQuery
	Signature Signature
}

// RollCall takes both of a waiting voter's questions to a member, by way of another that can reach it.
type RollCall struct {
	Query HaltQuery
	Probe Probe
}
