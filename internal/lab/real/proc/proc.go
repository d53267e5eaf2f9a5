// Package proc is what the lab needs of Linux to stop, tie down and weigh processes.
package proc

// Ticks are the kernel's counts of a machine's time.
type Ticks struct{ busy, idle, stolen float64 }

// Since gives the shares of the time that the cores worked, and that a hypervisor took.
func (t Ticks) Since(before Ticks) (busy, stolen float64) {
	busy, stolen = t.busy-before.busy, t.stolen-before.stolen
	all := max(1, busy+stolen+t.idle-before.idle)
	return busy / all, stolen / all
}
