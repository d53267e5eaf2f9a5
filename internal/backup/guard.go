package backup

import (
	"context"
	"errors"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/txnjson"
	"github.com/lanternfield/ringcohort/internal/whole"
)

// An interrupted import's writes can land after its rerun has ended, and after the app has started.
// So each one holds only if its key is still as it was read.

// stillTries bounds how often an import reads again a key that changed before it could write.
const stillTries = 10

// asRead checks that a key is as a get with Mark found it.
func asRead(key string, have ringcohort.Result) ringcohort.Check {
	if !have.Found {
		return ringcohort.Check{Key: key, AbsentSince: &have.Mark}
	}
	return ringcohort.Check{Key: key, Version: &have.Version}
}

// untilStill repeats work that reads a key and then writes it, for as long as its checks fail.
func untilStill(key string, work func() error) error {
	for range stillTries {
		if err := work(); !errors.Is(err, ringcohort.ErrCheckFailed) {
			return err
		}
	}
	return txnjson.Errorf("unavailable", "the key %q kept changing, or many others kept being deleted: stop the app that writes them", key)
}

// remove runs a delete. It takes the version that a scan found, or 0 if that is not known.
func (m Import) remove(ctx context.Context, op ringcohort.Op, version uint64) error {
	return untilStill(op.Key+op.Blinded, func() (err error) {
		if version == 0 {
			if version, err = m.versionOf(ctx, op); err != nil || version == 0 {
				return err
			}
		}
		_, err = m.Client.Do(ctx, ringcohort.Txn{Checks: []ringcohort.Check{client.AtVersion(op, version)}, Ops: []ringcohort.Op{op}})
		version = 0
		return err
	})
}

func (m Import) versionOf(ctx context.Context, op ringcohort.Op) (uint64, error) {
	have, err := whole.One(ctx, m.Client, ringcohort.Op{Kind: ringcohort.OpGet, Key: op.Key, Blinded: op.Blinded, Limit: 1})
	if version, unreadable := client.UnreadableVersion(err); unreadable {
		return version, nil
	}
	return have.Version, err
}
