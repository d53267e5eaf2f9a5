package wire

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:1048576
//msgp:tuple Steward Council Settings Anchor Endorsement SignedCharter CardRecord Founder Founding
//msgp:vartuple GrantFields DeviceFields
//msgp:ignore Card Grant Device

// Steward is one steward's public keys. The root key signs charters and orders; the admission
// key can only sign cards.
type Steward struct {
	Root      Key `json:"root"`
	Admission Key `json:"admission"`
}

// Council is the stewards, and how many of them must sign. The first council's hash is the
// ring's id, so cards can be signed before the charter exists.
type Council struct {
	Nonce     ID        `json:"nonce"`
	Threshold uint8     `json:"threshold"`
	Stewards  []Steward `json:"stewards"`
}

// Settings are the ring-wide choices that a charter makes. A checkpoint may raise all but Voters.
type Settings struct {
	Voters   uint8 `json:"voters"`
	Standbys uint8 `json:"standbys"`
	// ArcPeers is how many storing peers an arc may span before it splits.
	ArcPeers uint16 `json:"arc_peers"`
}

// DefaultSettings are those that a charter gets unless told otherwise.
var DefaultSettings = Settings{Voters: 19, Standbys: 13, ArcPeers: 64}

// NarrowSettings give a ring four times as many arcs, with fewer holders each. Rings founded by version 0.5 or earlier have them.
var NarrowSettings = Settings{Voters: 19, Standbys: 7, ArcPeers: 16}

// Anchor is a cohort that the stewards vouch for.
type Anchor struct {
	Arc        Arc    `json:"arc"`
	Generation uint32 `json:"generation"`
	Epoch      uint64 `json:"epoch"`
	Cohort     Hash   `json:"cohort"`
}

// Endorsement is one steward's root signature.
type Endorsement struct {
	Root      Key       `json:"root"`
	Signature Signature `json:"signature"`
}

// SignedCharter is a charter or checkpoint with its stewards' signatures.
type SignedCharter struct {
	Charter      Charter       `json:"charter"`
	Endorsements []Endorsement `json:"endorsements"`
}

// Role says what a card admits.
type Role uint8

// The roles.
const (
	RolePeer Role = iota + 1
	RoleApp
)

// Card admits one peer or app.
type Card struct {
	Role Role `json:"role"`
	Key  Key  `json:"key"`
	// App is an app's lasting id, which outlives its signing key.
	App ID `json:"app"`
	// QuotaBytes bounds what an app may store; 0 is no bound. It applies to each arc, unless
	// WholeRing has the arcs share it by their widths.
	QuotaBytes uint64 `json:"quota_bytes"`
	WholeRing  bool   `json:"whole_ring,omitzero"`
	// Serial is the newest checkpoint that the issuer knew.
	Serial    uint64    `json:"serial"`
	Issuer    Key       `json:"issuer"`
	Signature Signature `json:"signature"`
}

// IsVisit reports whether a steward made the card for one command of her own.
func (c *Card) IsVisit() bool { return c.Role == RoleApp && c.App == ID{} }

// CardRecord is a Card as it is encoded, with WholeRing in the top bit of Quota.
type CardRecord struct {
	Role      Role
	Key       Key
	App       ID
	Quota     uint64
	Serial    uint64
	Issuer    Key
	Signature Signature
}

// Device is an app's own card for one of its devices.
type Device DeviceFields

// DeviceFields are a Device's, which is encoded without an empty Snapshots, Member and Issuer.
type DeviceFields struct {
	Key Key `json:"key"`
	// Groups are the blinded groups that it may use; none means all.
	Groups   []ID `json:"groups"`
	ReadOnly bool `json:"read_only"`
	// Expires is 0 for never.
	Expires   Time      `json:"expires"`
	Signature Signature `json:"signature"`
	// Snapshots lets a read-only device pin the app, and borrow room for that.
	Snapshots bool `json:"snapshots,omitempty"`
	// Member makes the card that member's pass, which gives no right by itself.
	Member ShortID `json:"member,omitempty"`
	// Issuer is nil unless a member has made the card.
	Issuer *Issuer `json:"issuer,omitempty"`
}

// MarshalMsg leaves out an empty Snapshots, Member and Issuer.
func (d *Device) MarshalMsg(buf []byte) ([]byte, error) {
	return appendOptional(buf, (*DeviceFields)(d), !d.Snapshots, d.Member == 0, d.Issuer == nil)
}

// UnmarshalMsg reads a Device with or without those.
func (d *Device) UnmarshalMsg(data []byte) ([]byte, error) {
	d.Snapshots, d.Member, d.Issuer = false, 0, nil
	return parseFields(data, (*DeviceFields)(d), 5, 8)
}

// Msgsize counts nothing for an empty Member and Issuer, since the results of stored blocks depend on it.
func (d *Device) Msgsize() int {
	return (*DeviceFields)(d).Msgsize() - countOmitted(d.Member == 0)*d.Member.Msgsize() - countOmitted(d.Issuer == nil)
}

// Grant is the cards that lead from the stewards to one key.
type Grant GrantFields

// GrantFields are a Grant's, which is encoded without a zero Quota.
type GrantFields struct {
	Card   Card    `json:"card"`
	Device *Device `json:"device,omitempty"`
	// Quota is what the council has set in place of the card's, or 0 if it has not. Only a transaction
	// carries it, so that a block runs alike whichever checkpoints its holders have.
	Quota uint64 `json:"-"`
}

// Holder is the key that the grant admits.
func (g *Grant) Holder() Key {
	if g.Device != nil {
		return g.Device.Key
	}
	return g.Card.Key
}

// Pass is the key of the pass that a member was issued, and otherwise zero. Members do not trust each other, as an app's other devices do.
func (g *Grant) Pass() Key {
	if g == nil || g.Device == nil || g.Device.Member == 0 {
		return Key{}
	}
	if g.Device.Issuer != nil {
		return g.Device.Issuer.Key
	}
	return g.Device.Key
}

// Founder is a peer that the charter's cohorts are drawn from.
type Founder struct {
	Card Card `json:"card"`
	// Addr is empty for a peer that only dials out.
	Addr string `json:"addr"`
	// Reach is the share of the ring that the peer first offers to store; 0 is all of it.
	Reach float64 `json:"reach,omitempty"`
}

// Founding is what a founder needs: the charter, the cohorts that its anchors name, and the
// founders in order of position.
type Founding struct {
	Charter  SignedCharter `json:"charter"`
	Cohorts  []Cohort      `json:"cohorts"`
	Founders []Founder     `json:"founders"`
}
