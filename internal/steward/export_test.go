package steward

import "context"

// HaltWhoeverAnswers does what a recovery has done if it is cut off when its order has reached only some survivors.
func (s *Steward) HaltWhoeverAnswers(ctx context.Context, access Access, order *Order) error {
	v, err := s.visit(access)
	if err != nil {
		return err
	}
	defer v.loop.Close()
	lost, c, err := s.muster(ctx, v, access.patience(), order.Halt.Arc.Arc)
	if err == nil {
		_, _, err = v.canvass(ctx, 0, c, &order.SignedHalt, lost.Cohort)
	}
	return err
}
