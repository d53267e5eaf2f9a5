package transport_test

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/transport"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// asOldRelease encodes a message as version 0.1 did, or as 0.3 did once it had seen an arc.
func asOldRelease(version byte, m wire.Message) []byte {
	record := wire.Append(nil, m)
	_, submits := m.(*wire.Submit)
	if _, locates := m.(*wire.Locate); version == 2 && !locates {
		record = append(record, 0x94, 0, 0, 0, 0)
		record[0]++
	} else if submits {
		record = record[:len(record)-1]
		record[0]--
	}
	return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(2+len(record))), []byte{version, wire.Encode(nil, m)[1]}, record)
}

func TestAnOldClientIsRefusedInWords(t *testing.T) {
	app := peertest.Start(t, peertest.Config{Peers: 1, Voters: 1, Depth: new(uint8(0))}).App
	for _, version := range []byte{1, 2} {
		ask := func(m wire.Message) wire.Message {
			config := transport.Config{Seed: app.Signing, Grant: &app.Grant}
			conn, err := tls.Dial("tcp", app.Peers[0].Addr, transport.OtherRelease(t, config, fmt.Sprint("ringcohort/", version)))
			require.NoError(t, err)
			defer conn.Close()
			ping := []byte{0, 0, 0, 1, 1}
			_, err = conn.Write(append(ping, asOldRelease(version, m)...))
			require.NoError(t, err)
			var size uint32
			require.NoError(t, binary.Read(conn, binary.BigEndian, &size))
			body, err := io.ReadAll(io.LimitReader(conn, int64(size)))
			require.NoError(t, err)
			require.Equal(t, version, body[0])
			body[0] = wire.Version
			answer, err := wire.Decode(body)
			require.NoError(t, err)
			return answer
		}
		require.Equal(t, app.Charters[0].Charter.Anchors[0].Cohort, ask(&wire.Locate{}).(*wire.Located).Lineage.Cohort.Hash())
		query, write := wire.Query{Nonce: wire.ID{1}}, wire.Txn{ID: wire.ID{2}}
		for hash, request := range map[wire.Hash]wire.Message{
			query.Hash(): &wire.Read{Queries: []wire.Query{query}},
			write.Hash(): &wire.Submit{Entries: []wire.Entry{{Signed: wire.Signed{Txns: []wire.Txn{write}}}}},
		} {
			refusal := ask(request).(*wire.Refusal)
			require.Equal(t, []wire.Hash{hash}, refusal.Requests)
			require.Equal(t, wire.ReasonDenied, refusal.Reason)
			require.Contains(t, refusal.Detail, "too old")
		}
	}
}
