package load

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// recount wants over two thirds of each cohort in a receipt file to have signed. It shares only encodings and
// the signature scheme with the product, whose own verifier would repeat any mistake in its quorums.
func recount(scheme identity.Scheme, data []byte) error {
	var file struct {
		Ring   wire.Hash
		Proofs []struct{ Lineage, Receipt []byte }
	}
	if err := json.Unmarshal(data, &file); err != nil {
		return err
	}
	for _, proof := range file.Proofs {
		var path wire.Lineage
		var receipt wire.Receipt
		if err := errors.Join(wire.Parse(proof.Lineage, &path), wire.Parse(proof.Receipt, &receipt)); err != nil {
			return err
		}
		cert, voters := &receipt.Cert, path.Cohort.Voters
		if cert.Vote.Cohort != path.Cohort.Hash() || cert.Vote.Commit == nil {
			return errors.New("a certificate is of another cohort, or commits nothing")
		}
		digest, unread, signed := identity.Digest(file.Ring, "vote", &cert.Vote), cert.Quorum.Signatures, map[wire.Key]bool{}
		for seat, voter := range voters {
			if cert.Quorum.Signers>>seat&1 == 0 || len(unread) == 0 {
				continue
			}
			if scheme.Verify(identity.Claim{Key: voter.ID, Digest: digest, Signature: unread[0]}) {
				signed[voter.ID] = true
			}
			unread = unread[1:]
		}
		if 3*len(signed) <= 2*len(voters) {
			return fmt.Errorf("only %d of %d voters signed", len(signed), len(voters))
		}
	}
	return nil
}
