package peer

import "cmp"

// A phone's budgets. Its capacity has room for one arc of a large ring, and for it to grow by half.
const (
	phoneCapacityBytes        = 2_000_000_000
	phoneMemoryBytes          = 8 << 20
	phoneUploadBytesPerSecond = 200_000
)

// FitPhone makes the peer dial out only, so that it seldom coordinates and keeps few links, and gives
// it a phone's budgets where neither the options nor the home have any.
func (o *Options) FitPhone() error {
	saved, err := Home(o.Home).Settings()
	if err != nil {
		return err
	}
	o.DialOutOnly = true
	o.Capacity = cmp.Or(o.Capacity, saved.Capacity, phoneCapacityBytes)
	o.MemoryBytes = cmp.Or(o.MemoryBytes, saved.MemoryBytes, phoneMemoryBytes)
	o.UploadLimit = cmp.Or(o.UploadLimit, saved.UploadLimit, new(uint64(phoneUploadBytesPerSecond)))
	return nil
}
