package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/wire"
)

type appsCommand struct{ watchFlags }

func (*appsCommand) Help() string {
	return "It asks one holder of each arc, and exits 75 if some arc is left out. A quota is unknown if this steward has never seen the app's card."
}

type appRow struct {
	App wire.ID `json:"app"`
	// QuotaBytes is 0 for none, and nil if unknown.
	QuotaBytes *uint64 `json:"quota_bytes"`
	// QuotaPerArc is set for a card of version 0.1.
	QuotaPerArc bool   `json:"quota_per_arc,omitzero"`
	UsedBytes   uint64 `json:"used_bytes"`
}

func (c *appsCommand) Run(ctx context.Context) error {
	s, err := steward.Open(c.Steward)
	if err != nil {
		return err
	}
	cards, err := s.AppCards()
	if err != nil {
		return err
	}
	w, err := s.Watch(c.access(), true)
	if err != nil {
		return err
	}
	defer w.Close()
	used, missing := map[wire.ID]uint64{}, []string{}
	for app := range cards {
		used[app] = 0
	}
	showProgress(w, func(found *client.Inspection) {
		if found.Reporter == "" {
			missing = append(missing, found.Arc)
		}
		for _, usage := range client.AppsIn(found) {
			used[usage.App] += usage.Bytes
		}
	})
	if _, err := w.Survey(ctx); err != nil {
		return client.Errorf(client.CodeUnavailable, "%v", err)
	}
	rows := []appRow{}
	for app, usedBytes := range used {
		row := appRow{App: app, UsedBytes: usedBytes}
		card, known := cards[app]
		if grant := (wire.Grant{Card: card, Quota: w.QuotaOf(app)}); known || grant.Quota != 0 {
			terms := grant.Terms()
			row.QuotaBytes, row.QuotaPerArc = &terms.QuotaBytes, terms.QuotaBytes > 0 && !terms.WholeRing
		}
		rows = append(rows, row)
	}
	slices.SortFunc(rows, func(a, b appRow) int {
		return cmp.Or(cmp.Compare(b.UsedBytes, a.UsedBytes), bytes.Compare(a.App[:], b.App[:]))
	})
	if slices.Sort(missing); len(missing) > 0 {
		err = client.Errorf(client.CodeUnavailable, "%d arcs did not answer, or are still counting after a split, and are left out: see `ringcohort health`", len(missing))
	}
	if c.JSON {
		return errors.Join(json.NewEncoder(os.Stdout).Encode(map[string]any{"apps": rows, "missing_arcs": missing}), err)
	}
	fmt.Printf("%-32s  %8s  %s\n", "APP", "USED", "QUOTA")
	for _, row := range rows {
		quota := "unknown"
		if row.QuotaBytes != nil {
			quota = quotaText(*row.QuotaBytes)
		}
		if row.QuotaPerArc {
			quota += " in each arc"
		}
		fmt.Printf("%s  %8s  %s\n", row.App, humanize.Bytes(row.UsedBytes), quota)
	}
	return err
}
