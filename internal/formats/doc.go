// Package formats has only tests, which hold this release to what earlier ones stored.
// One opens a ring that was saved in format version 1, and others upgrade a running ring.
//
// testdata/v1.zip must never be saved again. Its private keys were made for it, and guard nothing.
package formats
