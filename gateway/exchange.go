package gateway

import (
	"io"
	"net/http"
	"slices"
	"time"
)

// pieceBytes is how much of an answer a caller must take in each wait.
const pieceBytes = 64 << 10

// exchange reads a request's body and writes its answer, and drops a caller that stalls in either.
// The timeouts of http.Server would also count the time that the ring takes, and end every watch.
type exchange struct {
	http.ResponseWriter
	control *http.ResponseController
	wait    time.Duration
	body    io.Reader
	// bodyEnd is set once there is no more to read. The server then reads on, to see the caller go, and must have no deadline.
	bodyEnd error
}

func newExchange(w http.ResponseWriter, r *http.Request, wait time.Duration) *exchange {
	e := &exchange{ResponseWriter: w, control: http.NewResponseController(w), wait: wait, body: r.Body}
	if r.ContentLength == 0 {
		e.bodyEnd = io.EOF
	} else { // the server itself waits for a body that no endpoint reads
		_ = e.control.SetReadDeadline(time.Now().Add(wait))
	}
	return e
}

func (e *exchange) Read(into []byte) (n int, err error) {
	if e.bodyEnd == nil {
		_ = e.control.SetReadDeadline(time.Now().Add(e.wait))
		n, e.bodyEnd = e.body.Read(into)
	}
	return n, e.bodyEnd
}

func (e *exchange) WriteHeader(status int) {
	_ = e.control.SetWriteDeadline(time.Now().Add(e.wait))
	e.ResponseWriter.WriteHeader(status)
}

func (e *exchange) Write(answer []byte) (written int, err error) {
	for piece := range slices.Chunk(answer, pieceBytes) {
		_ = e.control.SetWriteDeadline(time.Now().Add(e.wait))
		n, err := e.ResponseWriter.Write(piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// Unwrap is for http.ResponseController.
func (e *exchange) Unwrap() http.ResponseWriter { return e.ResponseWriter }
