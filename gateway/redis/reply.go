package redis

import (
	"fmt"
	"strings"

	"github.com/tidwall/redcon"

	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// A reply is nil, a string (sent in bulk), an int64, a []any, an error or one of these.
type (
	status  string
	failure string // a command's own error, which does not stop the rest of an EXEC
	// stoppedScript is the failure of one that Redis might have run to its end.
	stoppedScript string
	pairs         []any // a map in RESP3, and a flat array before it
	abandoned     struct{}
)

const (
	ok            = status("OK")
	wrongType     = failure("WRONGTYPE Operation against a key holding the wrong kind of value")
	notAnInteger  = failure("ERR value is not an integer or out of range")
	syntaxFailure = failure("ERR syntax error")
)

// maxReplyBytes stops a command or an EXEC from naming one large value many times.
const maxReplyBytes = 64 << 20

var errLongReply = txnjson.Errorf("too_large", "the reply would pass 64 MiB: ask for less at once")

func sizeOf(reply any) (bytes int) {
	switch r := reply.(type) {
	case string:
		return len(r)
	case []any:
		for _, element := range r {
			bytes += wordBytes + sizeOf(element)
		}
	}
	return bytes
}

// refusalIn finds a failure that Redis might not have given. What was to be atomic with that command must not go on without it.
func (c call) refusalIn(reply any) (why string, refused bool) {
	switch r := reply.(type) {
	case stoppedScript:
		return string(r), true
	case failure:
		return string(r), !c.script && r != wrongType && !strings.HasPrefix(string(r), "ERR ")
	}
	return "", false
}

func wrongArity(name string) failure {
	return failure(fmt.Sprintf("ERR wrong number of arguments for '%s' command", name))
}

func (s *session) encode(out []byte, reply any) []byte {
	switch r := reply.(type) {
	case status:
		return redcon.AppendString(out, string(r))
	case string:
		return redcon.AppendBulkString(out, r)
	case int64:
		return redcon.AppendInt(out, r)
	case failure:
		return redcon.AppendError(out, string(r))
	case stoppedScript:
		return redcon.AppendError(out, string(r))
	case error:
		// Not TRYAGAIN, which cluster clients resend unasked: an unknown outcome must not be repeated blindly.
		problem := txnjson.ProblemOf(r)
		return redcon.AppendError(out, strings.ToUpper(string(problem.Code))+" "+problem.Message())
	case []any:
		return s.encodeAll(redcon.AppendArray(out, len(r)), r)
	case pairs:
		if s.resp3 {
			return s.encodeAll(fmt.Appendf(out, "%%%d\r\n", len(r)/2), r)
		}
		return s.encode(out, []any(r))
	}
	switch {
	case s.resp3:
		return append(out, "_\r\n"...)
	case reply == abandoned{}:
		return redcon.AppendArray(out, -1)
	}
	return redcon.AppendNull(out)
}

func (s *session) encodeAll(out []byte, replies []any) []byte {
	for _, reply := range replies {
		out = s.encode(out, reply)
	}
	return out
}
