//go:build !js

package wire

// A page takes no part in a recovery, so its download leaves these out.
func init() {
	if inPage {
		return
	}
	register(120, &FinalAsk{})
	register(121, &Finals{})
	register(125, &Cue{})
	register(190, &Presence{})
	register(232, &HaltQuery{})
	register(233, &NotHalted{})
	register(234, &RollCall{})
	register(238, &NomineesAsk{})
	register(239, &Nominees{})
}
