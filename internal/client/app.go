package client

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/jsonfile"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// AppFormat is the version of the app file that this release reads and writes.
const AppFormat = 1

// App is the app file: all that a client needs to use one app's keys. It holds secrets.
type App struct {
	Format int    `json:"format"`
	Name   string `json:"name"`
	// Ring is for people to read. The charters are what count.
	Ring     wire.Hash            `json:"ring"`
	Charters []wire.SignedCharter `json:"charters"`
	Grant    wire.Grant           `json:"grant"`
	// Signing is the private key of the grant's holder.
	Signing identity.Seed `json:"signing_key"`
	// Blinding hides names. It fixes where keys lie, so it never changes.
	Blinding identity.Seed `json:"blinding_secret"`
	// Sealing has a secret for each generation. Any opens, and the last seals once every
	// predecessor is revoked.
	Sealing      []SealingSecret `json:"sealing_secrets"`
	Predecessors []Predecessor   `json:"predecessors,omitempty"`
	Loss         Loss            `json:"loss,omitzero"`
	// Checksum is what the file said of its secrets. It is empty in the files of earlier releases.
	Checksum string `json:"secrets_checksum,omitempty"`
	// RecordsRekeys is false in apps of the first release, whose rekeys may be missing from SealingRecord.
	RecordsRekeys bool `json:"records_rekeys,omitzero"`
	// Members is whether the app can have members, and so has secrets for each group. Naming is the one that a member's file shares with the owner's.
	Members bool          `json:"members,omitzero"`
	Naming  identity.Seed `json:"naming_secret,omitzero"`
	// Issuing is the private key of a pass's Issuer. Unclaimed marks a pass whose invitation an officer has had, and that Join so replaces.
	Issuing   identity.Seed `json:"issuing_key,omitzero"`
	Unclaimed bool          `json:"unclaimed,omitzero"`
	// Private is a member's Privately. Passes of version 0.5 have none.
	Private identity.Seed `json:"private_secret,omitzero"`
	// Peers are where lookups begin. A large ring's file also has Entries, which come first.
	Peers   []wire.Hint     `json:"peers"`
	Entries courier.Entries `json:"entries,omitempty"`

	// seen is set by WithSeen, and is not saved.
	seen []wire.Hint
	// thorough is set by VetThoroughly, records by WithRecords, and secrets by WithSecrets. None is saved.
	thorough, records, secrets bool
}

// SealingSecret is one generation of an app's secret for values.
type SealingSecret struct {
	Generation uint8         `json:"generation"`
	Secret     identity.Seed `json:"secret"`
}

// NewAppKeys draws an app's id and secrets. The caller sets Grant.Card.Key from Signing, has the
// card admitted, and sets Charters and Peers. It panics if random fails, as crypto/rand does.
func NewAppKeys(random io.Reader, name string) App {
	app := App{Format: AppFormat, Name: name, Sealing: []SealingSecret{{Generation: 1}}, RecordsRekeys: true}
	app.Grant.Card.Role = wire.RoleApp
	for _, secret := range [][]byte{app.Grant.Card.App[:], app.Signing[:], app.Blinding[:], app.Sealing[0].Secret[:]} {
		if _, err := io.ReadFull(random, secret); err != nil {
			panic(fmt.Errorf("cannot draw an app's secrets: %w", err))
		}
	}
	Vouch(&app)
	return app
}

// Device makes an app file with a signing key of its own, which may be limited to some groups,
// to reading, or in time. No groups means all, a zero time never, and a nil scheme the ring's own.
func (a *App) Device(scheme identity.Scheme, groups []string, readOnly bool, expires time.Time) (App, error) {
	return a.device(scheme, groups, wire.Device{ReadOnly: readOnly}, expires)
}

// BackupDevice makes the file of a device that can read the whole app and take snapshots of it, but change no key.
func (a *App) BackupDevice(scheme identity.Scheme, expires time.Time) (App, error) {
	return a.device(scheme, nil, wire.Device{ReadOnly: true, Snapshots: true}, expires)
}

func (a *App) device(scheme identity.Scheme, groups []string, card wire.Device, expires time.Time) (App, error) {
	if err := a.check(); err != nil {
		return App{}, err
	}
	if a.Grant.Device != nil {
		return App{}, Errorf(CodeDenied, "a device cannot admit another device; use the app's own file")
	}
	if len(groups) > txn.MaxDeviceGroups {
		return App{}, Errorf(CodeTooLarge, "a device has at most %d groups", txn.MaxDeviceGroups)
	}
	scheme = cmp.Or(scheme, identity.Ed25519)
	device := *a
	device.Sealing, device.Peers, device.Signing = slices.Clone(a.Sealing), slices.Clone(a.Peers), identity.NewSeed()
	card.Key = scheme.Signer(device.Signing).Key()
	device.Entries = a.Entries.Draw(card.Key, courier.DeviceEntries)
	if !expires.IsZero() {
		card.Expires = wire.TimeOf(expires)
	}
	keys := newKeyring(a)
	for _, group := range groups {
		if err := checkGroup(group); err != nil {
			return App{}, err
		}
		card.Groups = append(card.Groups, keys.group(groupOf(group)))
	}
	if len(groups) > 0 && a.Checksum == "" { // its groups may be mistyped ones, and it cannot search for others
		if card.Groups = append(card.Groups, keys.attestations[:]...); len(card.Groups) > txn.MaxDeviceGroups {
			return App{}, Errorf(CodeTooLarge, "a device has at most %d groups until `ringcohort accept --app FILE` has given the app's file a checksum", txn.MaxDeviceGroups-len(keys.attestations))
		}
	}
	card = identity.AdmitDevice(a.Charters[0].Charter.Ring, scheme.Signer(a.Signing), card)
	device.Grant.Device, device.Charters = &card, a.Outlined(scheme)
	return device, nil
}

// Outlined is as much of the charters as a device of the app needs.
func (a *App) Outlined(scheme identity.Scheme) []wire.SignedCharter {
	trust, err := identity.NewDeviceTrust(scheme, a.Charters...)
	if err != nil {
		return a.Charters // whoever opens the file is told
	}
	keys := []wire.Key{a.Grant.Card.Key}
	for _, old := range a.Predecessors {
		keys = append(keys, old.Key)
	}
	return trust.Outlined(a.Grant.Card.App, keys...)
}

func (a *App) check() error {
	if err := a.checkSecrets(); err != nil {
		return err
	}
	if len(a.Charters) == 0 {
		return errors.New("the app file has no charter: a steward must admit the app first")
	}
	return nil
}

func (a *App) checkSecrets() error {
	var none identity.Seed
	if a.Signing == none || a.Blinding == none || len(a.Sealing) == 0 ||
		slices.ContainsFunc(a.Sealing, func(s SealingSecret) bool { return s.Secret == none }) {
		return errors.New("the app file lacks its signing key, blinding secret or sealing secret")
	}
	return nil
}

// ParseApp reads an app file, which may not have been admitted yet.
func ParseApp(data []byte) (*App, error) {
	app := new(App)
	if err := parseJSON(data, app); err != nil {
		return nil, fmt.Errorf("not an app file: %w", err)
	}
	switch {
	case app.Format == 0:
		return nil, errors.New(`not an app file: it has no "format"`)
	case app.Format != AppFormat:
		return nil, fmt.Errorf("the app file has format %d, and this release reads format %d; upgrade it", app.Format, AppFormat)
	}
	return app, cmp.Or(app.checkSecrets(), app.checkSum())
}

// parseJSON passes over members that a later release has added.
func parseJSON(data []byte, into any) error {
	text, err := io.ReadAll(jsonfile.Text(bytes.NewReader(data)))
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

// LoadApp reads an app file.
func LoadApp(path string) (*App, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the app file: %w", err)
	}
	app, err := ParseApp(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return app, nil
}

// Save writes the app file, readable by its owner alone. A crash leaves the old file or the new.
func (a *App) Save(path string) error {
	file := *a
	file.Format = AppFormat
	if len(a.Charters) > 0 {
		file.Ring = a.Charters[0].Charter.Ring
	}
	return jsonfile.Write(path, &file, jsonfile.Secret)
}
