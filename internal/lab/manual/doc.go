// Package manual has the tests that keep the manual and the journal in order: every link resolves, and the indexes are complete.
//
// The known issues, the threat model's last section and the index of bugs are made from the files in journal/bugs. After changing one, run
//
//	go test ./internal/lab/manual -update
package manual
