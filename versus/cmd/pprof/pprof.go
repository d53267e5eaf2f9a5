//go:build versus_pprof

// This file is laid over cmd/ringcohort for --profile, so that the peers which are profiled are
// the product's own program, and the product needs no profiling port.
// The tag is off because the port has no authentication, and only --profile should turn it on. See journal/throughput.md
// for what the profiles showed.
package main

import (
	"log"
	"net/http"
	_ "net/http/pprof"
	"os"
)

func init() {
	go func() { log.Fatal(http.ListenAndServe(os.Getenv("VERSUS_PPROF"), nil)) }()
}
