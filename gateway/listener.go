package gateway

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/callers"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// Limit is for the listener of a server of the API. It refuses the connections that would take files or memory which
// the client needs. All of a process's listeners share one limit, those for Redis too.
func Limit(listener net.Listener) net.Listener {
	return callers.OfProcess().Listen(listener, noConnection)
}

// noConnection has no answer for a request that it cannot read, which may be a resend.
func noConnection(sent io.Reader) []byte {
	r, err := http.ReadRequest(bufio.NewReader(sent))
	if err != nil {
		return nil
	}
	var body, refusal bytes.Buffer
	problem := txnjson.ProblemOf(overloaded(r, "the gateway has as many connections as its limits on open files and memory allow"))
	_ = txnjson.Write(&body, problem) // a buffer takes all
	_ = (&http.Response{
		StatusCode: problem.Status, ProtoMajor: 1, ProtoMinor: 1, Request: r, Close: true,
		Header:        http.Header{"Content-Type": {"application/problem+json"}, "Retry-After": {"1"}},
		ContentLength: int64(body.Len()), Body: io.NopCloser(&body),
	}).Write(&refusal)
	return refusal.Bytes()
}

// overloaded is the error for a request that was not begun. As the client's errors do, it speaks for the request id.
func overloaded(r *http.Request, why string) error {
	if id := (request{Request: r}).requestID(); id != "" {
		return &ringcohort.Error{Code: "outcome_unknown", RequestID: id, Message: "this call changed nothing, but any other with its request id may have: " + why}
	}
	return txnjson.Errorf("unavailable", "nothing was changed: %s", why)
}
