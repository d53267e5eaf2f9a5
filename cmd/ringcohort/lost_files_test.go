package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func (t governed) remove(name string) { require.NoError(t, os.Remove(filepath.Join(t.dir, name))) }

func TestTheManualsRemediesForLostFilesWork(test *testing.T) {
	t := govern(test, 4)
	t.run("keygen peer --out home")
	t.run("admit home --steward steward --out mail")
	t.start("peer --home home --card mail/card.json", "peer started")()
	t.run("checkpoint --steward steward")

	t.remove("steward/request.json")
	t.remove("steward/known.json")
	t.run("sign steward/charter.json --steward steward")
	t.remove("steward/register.json")
	t.remove("steward/signed.json")
	t.remove("steward/charter.json")
	require.Contains(t, t.run("checkpoint --steward steward"), "checkpoint 2")

	t.remove("home/card.json")
	t.refused("peer --home home", "the card that it had")
	t.refused("admit home --steward steward", "fixed its position")
	t.run("accept mail/card.json --home home")
	t.start("peer --home home", "peer started")
}
