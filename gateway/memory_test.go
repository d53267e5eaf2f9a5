package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/callers"
	"github.com/lanternfield/ringcohort/internal/transport"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

// stalled is a caller who takes no answer until it is told to.
type stalled struct {
	*httptest.ResponseRecorder
	answering, goOn chan struct{}
}

func (s stalled) Write(answer []byte) (int, error) {
	select {
	case s.answering <- struct{}{}:
	default:
	}
	<-s.goOn
	return s.ResponseRecorder.Write(answer)
}

func TestCallersPastTheGatewaysMemoryAreRefusedUntilOthersHaveRead(t *testing.T) {
	t.Parallel()
	const part = 100_000
	db := wholetest.Ring(t)
	for key, parts := range map[string]int{"minutes": 4, "archive": 6} {
		for range parts {
			_, err := db.Append(t.Context(), key, []byte(strings.Repeat("x", part)))
			require.NoError(t, err)
		}
	}
	g := newGateway(db, "secret")
	g.limits = callers.On(transport.Machine{Files: 1024, MemoryBytes: 8 * 5 * part})
	c := caller{t, httptest.NewServer(g)}
	defer c.server.Close()
	c.expect(413, "GET", "/v1/keys/archive", "")
	c.expect(200, "GET", "/v1/keys/archive?limit=2", "")

	slow, done := stalled{httptest.NewRecorder(), make(chan struct{}, 1), make(chan struct{})}, make(chan struct{})
	r := httptest.NewRequest(http.MethodGet, "/v1/keys/minutes", nil)
	r.Header.Set("Authorization", "Bearer secret")
	c.server.Close() // it waits for those requests to end
	go func() { g.ServeHTTP(slow, r); close(done) }()
	<-slow.answering
	c = caller{t, httptest.NewServer(g)}
	defer c.server.Close()
	large := strings.Repeat("x", 4*part)
	c.expect(503, "GET", "/v1/keys/minutes", "")
	c.expect(503, "PUT", "/v1/keys/large", large)
	c.expect(504, "PUT", "/v1/keys/large", large, "Idempotency-Key", "order 17")
	c.expect(204, "PUT", "/v1/keys/small", "v")
	c.expect(200, "GET", "/v1/keys/small", "")
	close(slow.goOn)
	<-done
	require.Equal(t, http.StatusOK, slow.Code)
	c.expect(200, "GET", "/v1/keys/minutes", "")
}

// weighed adds up what is read.
type weighed struct {
	*ringcohort.Client
	bytes atomic.Int64
}

func (w *weighed) Do(ctx context.Context, txn ringcohort.Txn) (ringcohort.Reply, error) {
	reply, err := w.Client.Do(ctx, txn)
	w.bytes.Add(int64(callers.SizeOf(reply)))
	return reply, err
}

func (w *weighed) Get(ctx context.Context, key string) (ringcohort.Result, error) {
	got, err := w.Client.Get(ctx, key)
	w.bytes.Add(int64(callers.SizeOf(got)))
	return got, err
}

func TestAnAnswerWithNoContentsFetchesNone(t *testing.T) {
	t.Parallel()
	db, contents := &weighed{Client: wholetest.Ring(t)}, make([]byte, 100_000)
	photo, err := db.Put(t.Context(), "photo", contents)
	require.NoError(t, err)
	minutes, err := db.Append(t.Context(), "minutes", contents)
	require.NoError(t, err)
	c := serve(t, db)
	for key, version := range map[string]uint64{"photo": photo.Version, "minutes": minutes.Version} {
		_, header := c.expect(304, "GET", "/v1/keys/"+key, "", "If-None-Match", etag(version))
		require.Equal(t, etag(version), header.Get("ETag"))
		c.expect(412, "GET", "/v1/keys/"+key, "", "If-Match", etag(version+1))
	}
	c.expect(200, "HEAD", "/v1/keys/minutes", "")
	require.Less(t, db.bytes.Load(), int64(len(contents)))
	body, _ := c.expect(200, "GET", "/v1/keys/photo", "", "If-None-Match", etag(photo.Version+1))
	require.Len(t, body, len(contents))
}
