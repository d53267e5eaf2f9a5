package main

import (
	"cmp"
	"fmt"
	"os"
	"time"
)

// backUpHome saves all of a peer's home, file by file.
func backUpHome(p *peer) { saveHome(p, func() {}) }

// copyHome saves it as a snapshot of its disk would, so that only the peer's witness tells the copy from the original.
func copyHome(p *peer) { saveHome(p, func() { forgetBirth(p) }) }

// copyMachine saves the witness too, as a snapshot of the machine's memory would. Nothing then tells the peer.
func copyMachine(p *peer) {
	saveHome(p, func() {
		forgetBirth(p)
		sh("cp", p.witness(), p.home+".old.witness")
	})
}

func saveHome(p *peer, whileFrozen func()) {
	freeze(p)
	time.Sleep(50 * time.Millisecond)
	must(os.RemoveAll(p.home + ".old"))
	must(os.RemoveAll(p.home + ".old.witness"))
	sh("cp", "-a", "--sparse=always", p.home+"/", p.home+".old")
	whileFrozen()
	thaw(p)
}

// forgetBirth makes up for the files' birth times, which a snapshot keeps. It cuts off the copy's note of one, which follows the number of its last write.
func forgetBirth(p *peer) { must(os.Truncate(p.home+".old/data.synced", 13)) }

func (p *peer) witness() string {
	return fmt.Sprintf("%s/ringcohort-%d/%s.witness", cmp.Or(os.Getenv("RUNTIME_DIRECTORY"), "/dev/shm"), os.Geteuid(), p.id)
}

// rollBack puts what was last saved in place of what a stopped peer has.
func rollBack(p *peer) {
	rollDiskBack(p)
	if said, err := os.ReadFile(p.home + ".old.witness"); err == nil {
		must(os.WriteFile(p.witness(), said, 0o600))
	}
}

func rollDiskBack(p *peer) {
	fault("disk")
	must(os.RemoveAll(p.home))
	sh("cp", "-a", "--sparse=always", p.home+".old", p.home)
}
