package transport

import (
	"io"

	"github.com/flynn/noise"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"
)

// keyAgreement is Noise's DH25519 at a third of the cost. The Noise library's own works out a public key anew for each agreement.
//
// A key of small order gives zeros and no error, as Noise's specification advises. Cards' keys are checked for that, and
// each handshake also mixes in an agreement with them. So whoever sends such a fresh key learns nothing, and its packet just fails to open.
type keyAgreement struct{}

func (keyAgreement) DHLen() int     { return x25519.PointSize }
func (keyAgreement) DHName() string { return "25519" }

func (keyAgreement) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	public, private, err := x25519.GenerateKey(random)
	if err != nil {
		return noise.DHKey{}, err
	}
	return noise.DHKey{Private: private[:], Public: public[:]}, nil
}

func (keyAgreement) DH(private, public []byte) ([]byte, error) {
	if len(private) != x25519.ScalarSize || len(public) != x25519.PointSize {
		return nil, errJunk
	}
	shared := new([x25519.PointSize]byte)
	scalarMult(shared, (*[x25519.ScalarSize]byte)(private), (*[x25519.PointSize]byte)(public))
	return shared[:], nil
}
