// Package formats has only tests, which hold this release to what earlier ones stored.
// Some open rings that those releases saved, and others upgrade a running ring.
//
// A release's fixtures must never be saved again. Their private keys were made for them, and guard nothing.
package formats
