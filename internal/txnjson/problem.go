package txnjson

import (
	"errors"
	"fmt"
	"strings"

	"github.com/lanternfield/ringcohort"
)

// Problem is an error as users see it: RFC 9457 problem details, and an exit status.
type Problem struct {
	Title     string          `json:"title"`
	Status    int             `json:"status"`
	Code      ringcohort.Code `json:"code"`
	Reason    ringcohort.Code `json:"reason,omitzero"`
	Detail    string          `json:"detail"`
	RequestID string          `json:"request_id,omitzero"`
	Arc       string          `json:"arc,omitzero"`
	Answered  *int            `json:"answered,omitzero"`
	Voters    *int            `json:"voters,omitzero"`
	Exit      int             `json:"-"`
}

// outcomes spells HTTP's statuses out, since net/http would add megabytes to a web page's download.
var outcomes = map[ringcohort.Code]struct {
	exit, status int
	title        string
}{
	"not_found":       {3, 404, "Not Found"},
	"check_failed":    {4, 412, "Precondition Failed"},
	"unavailable":     {75, 503, "Service Unavailable"},
	"outcome_unknown": {76, 504, "Gateway Timeout"},
	"invalid":         {1, 400, "Bad Request"},
	"too_large":       {1, 413, "Request Entity Too Large"},
	"denied":          {1, 403, "Forbidden"},
	"full":            {1, 507, "Insufficient Storage"},
}

// ProblemOf describes err. An error that is not the client's has the code "internal".
func ProblemOf(err error) Problem {
	p := Problem{Code: "internal", Status: 500, Title: "Internal Server Error", Detail: err.Error(), Exit: 1}
	if e, ok := errors.AsType[*ringcohort.Error](err); ok {
		p.Code, p.RequestID, p.Arc = e.Code, e.RequestID, e.Arc
		if e.Reason != e.Code {
			p.Reason = e.Reason
		}
		if outcome, known := outcomes[e.Code]; known {
			p.Exit, p.Status, p.Title = outcome.exit, outcome.status, outcome.title
		}
		if e.Arc != "" {
			p.Answered, p.Voters = &e.Answered, &e.Voters
		}
	}
	return p
}

// Message is the problem's detail without its code in front.
func (p Problem) Message() string { return strings.TrimPrefix(p.Detail, string(p.Code)+": ") }

// Errorf makes an error of the client's own type, so that a front's refusals look like the ring's.
func Errorf(code ringcohort.Code, format string, args ...any) error {
	return &ringcohort.Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// Invalid makes an error for a bad request.
func Invalid(format string, args ...any) error { return Errorf("invalid", format, args...) }
