package main

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort"
)

const token = "ringstress-token"

// gateway is a `ringcohort gateway` process on its app's loopback.
type gateway struct {
	web, redis, log string
	argv            []string
	mu              sync.Mutex
	proc            *proc
}

func newGateway(bin, app, log string, n int) *gateway {
	g := &gateway{web: fmt.Sprint("127.0.0.1:", 7380+n), redis: fmt.Sprint("127.0.0.1:", 6380+n), log: log}
	g.argv = []string{bin, "gateway", "--app", app, "--listen", g.web, "--redis", g.redis, "--token", token, "--timeout", timeout.String(), "--remember", "off"}
	g.start()
	return g
}

func (g *gateway) start() {
	g.proc = spawn(g.log, g.argv...)
	if _, ok := until(30*time.Second, func() bool {
		conn, err := net.Dial("tcp", g.redis)
		return err == nil && conn.Close() == nil
	}); !ok {
		panic("a gateway does not start")
	}
}

// crash kills the gateway and starts it again, unless that is already under way.
func (g *gateway) crash() {
	if g.mu.TryLock() {
		defer g.mu.Unlock()
		if g.proc.exited() {
			panic(fmt.Sprint("a gateway ended by itself, with ", g.proc.cmd.ProcessState, ": see ", g.log))
		}
		g.proc.kill()
		time.Sleep(200 * time.Millisecond)
		g.start()
	}
}

// With a connection for each request, net/http resends nothing by itself.
var web = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// hungUp is a connection that ended with no answer.
type hungUp struct{ error }

func (h hungUp) sent() bool {
	op, ok := errors.AsType[*net.OpError](h.error)
	return !ok || op.Op != "dial"
}

var statuses = map[ringcohort.Code]int{"invalid": 400, "denied": 403, "not_found": 404, "check_failed": 412, "too_large": 413,
	"unavailable": 503, "outcome_unknown": 504, "full": 507}

// request gives a problem as the Go client's error, and an error of no known code if it is not as the manual says.
func (g *gateway) request(method, path string, limit time.Duration, header http.Header, body []byte) ([]byte, http.Header, error) {
	joint := map[bool]string{true: "&", false: "?"}[strings.Contains(path, "?")]
	req := get(http.NewRequest(method, "http://"+g.web+path+joint+"timeout="+limit.String(), bytes.NewReader(body)))
	if header != nil {
		req.Header = header
	}
	req.Header.Set("Authorization", "Bearer "+token)
	patient := *web
	patient.Timeout = limit + 20*time.Second
	resp, err := patient.Do(req)
	if err == nil {
		defer resp.Body.Close()
		body, err = io.ReadAll(resp.Body)
	}
	if slow, ok := errors.AsType[*url.Error](err); ok && slow.Timeout() {
		return nil, nil, err
	} else if err != nil {
		return nil, nil, hungUp{err}
	}
	if resp.StatusCode < 400 {
		return body, resp.Header, nil
	}
	var problem struct {
		Code, Reason ringcohort.Code
		Detail       string
		RequestID    string `json:"request_id"`
	}
	if json.Unmarshal(body, &problem) != nil || statuses[problem.Code] != resp.StatusCode ||
		resp.StatusCode == 503 && resp.Header.Get("Retry-After") == "" || resp.StatusCode == 504 && problem.RequestID != req.Header.Get("Idempotency-Key") {
		return nil, nil, fmt.Errorf("an undocumented answer: %s %s", resp.Status, body)
	}
	return nil, nil, &ringcohort.Error{Code: cmp.Or(problem.Reason, problem.Code), Message: problem.Detail}
}

type jsonBytes struct {
	Value  string
	Base64 []byte `json:"value_base64"`
}

func (b jsonBytes) bytes() []byte { return append(b.Base64, b.Value...) }

type jsonResult struct {
	jsonBytes
	Key            string
	Version, Item  uint64 `json:",string"`
	Number, Length int64
	More           bool
	Items          []jsonBytes
}

func (j jsonResult) result() ringcohort.Result {
	r := ringcohort.Result{Value: j.bytes(), Version: j.Version, Item: j.Item, Number: j.Number + j.Length, More: j.More}
	for _, item := range j.Items {
		r.Items = append(r.Items, ringcohort.Item{Value: item.bytes()})
	}
	return r
}

// overHTTP sends a register's requests to /v1/keys, with ETags, and the others to /v1/txn.
func (g *gateway) overHTTP(c *call, txn ringcohort.Txn) ([]ringcohort.Result, error) {
	header := http.Header{}
	if c.writes() {
		header.Set("Idempotency-Key", c.ID)
	}
	if s := c.Steps[0]; c.Kind == "reg" {
		if s.F == "cas" && s.Version == 0 {
			header.Set("If-None-Match", "*")
		} else if s.F == "cas" {
			header.Set("If-Match", fmt.Sprintf(`"%d"`, s.Version))
		}
		method := map[string]string{"get": "GET", "put": "PUT", "cas": "PUT", "del": "DELETE"}[s.F]
		body, header, err := g.request(method, "/v1/keys/"+url.PathEscape(s.Key), c.Timeout, header, txn.Ops[0].Value)
		if err != nil && (s.F != "get" || codeOf(err) != "not_found") {
			return nil, err
		}
		version, _ := strconv.ParseUint(strings.Trim(header.Get("ETag"), `"`), 10, 64)
		return []ringcohort.Result{{Value: body, Version: version}}, nil
	}
	type object = map[string]any
	request := map[string][]object{}
	for _, check := range txn.Checks {
		request["checks"] = append(request["checks"], object{"key": check.Key, "exists": *check.Exists})
	}
	for _, op := range txn.Ops {
		o := object{"op": op.Kind, "key": op.Key}
		switch op.Kind {
		case ringcohort.OpGet:
			o["limit"] = op.Limit
		case ringcohort.OpPut, ringcohort.OpAppend:
			o["value_base64"] = op.Value
		case ringcohort.OpAdd:
			if o["amount"] = op.Amount; op.Min != nil {
				o["min"] = *op.Min
			}
		}
		request["ops"] = append(request["ops"], o)
	}
	body, _, err := g.request("POST", "/v1/txn", c.Timeout, header, get(json.Marshal(request)))
	if err != nil {
		return nil, err
	}
	var reply struct{ Results []jsonResult }
	must(json.Unmarshal(body, &reply))
	var results []ringcohort.Result
	for _, r := range reply.Results {
		results = append(results, r.result())
	}
	return results, nil
}

// resp is a Redis connection. Its first error sticks.
type resp struct {
	net.Conn
	in  *bufio.Reader
	err error
}

func (g *gateway) dialRedis() *resp {
	conn, err := net.Dial("tcp", g.redis)
	if err != nil {
		return &resp{err: hungUp{err}}
	}
	r := &resp{Conn: conn, in: bufio.NewReader(conn)}
	r.do("AUTH", token)
	return r
}

func (r *resp) close() {
	if r.Conn != nil {
		r.Close()
	}
}

func encode(words []string) []byte {
	out := fmt.Appendf(nil, "*%d\r\n", len(words))
	for _, word := range words {
		out = fmt.Appendf(out, "$%d\r\n%s\r\n", len(word), word)
	}
	return out
}

// do gives nil, a string or a []any. Integers come as strings.
func (r *resp) do(words ...string) any {
	if r.err != nil {
		return nil
	}
	_ = r.SetDeadline(time.Now().Add(timeout + 20*time.Second))
	_, _ = r.Write(encode(words)) // a failure shows in the read
	return r.read()
}

func (r *resp) read() any {
	line, err := r.in.ReadString('\n')
	if slow, ok := errors.AsType[net.Error](err); ok && slow.Timeout() {
		r.err = err
		return nil
	} else if err != nil {
		r.err = hungUp{err}
		return nil
	}
	text := strings.TrimSpace(line[1:])
	n, _ := strconv.Atoi(text)
	switch {
	case line[0] == '-':
		code, message, _ := strings.Cut(text, " ")
		r.err = &ringcohort.Error{Code: ringcohort.Code(strings.ToLower(code)), Message: message}
		return nil
	case line[0] == '+' || line[0] == ':':
		return text
	case n < 0:
		return nil
	case line[0] == '$':
		value := make([]byte, n+2)
		if _, err := io.ReadFull(r.in, value); err != nil {
			r.err = hungUp{err}
		}
		return string(value[:n])
	}
	all := make([]any, n)
	for i := range all {
		all[i] = r.read()
	}
	return all
}

// overRedis makes a check or a floor with WATCH, and anything of several steps with MULTI or MGET.
func (g *gateway) overRedis(c *call) (results []ringcohort.Result, err error) {
	r := g.dialRedis()
	defer r.close()
	lost := &ringcohort.Error{Code: "check_failed", Message: "the watched key is not as it was"}
	text := func(reply any) string { s, _ := reply.(string); return s }
	number := func(reply any) int64 { n, _ := strconv.ParseInt(text(reply), 10, 64); return n }
	var commands [][]string
	for _, s := range c.Steps {
		command := map[string][]string{"get": {"GET", s.Key}, "del": {"DEL", s.Key}, "add": {"INCRBY", s.Key, fmt.Sprint(s.Amount)}, "append": {"RPUSH", s.Key, s.Value}}[s.F]
		if command == nil {
			command = []string{"SET", s.Key, string(padded(s.Value))}
		} else if s.F == "get" && c.Kind == "list" {
			command = []string{"LRANGE", s.Key, "0", "-1"}
		}
		commands = append(commands, command)
	}
	first := c.Steps[0]
	watching := first.F == "cas" || first.Amount < 0
	if watching {
		c.Timeout *= 3 // each command has its own
		r.do("WATCH", first.Key)
		if was := r.do("GET", first.Key); r.err == nil && (first.F == "cas" && unpadded([]byte(text(was))) != first.Expect || number(was)+first.Amount < 0) {
			return nil, lost
		}
	}
	var replies []any
	switch {
	case c.Kind == "audit":
		mget := []string{"MGET"}
		for _, s := range c.Steps {
			mget = append(mget, s.Key)
		}
		replies, _ = r.do(mget...).([]any)
	case len(commands) == 1 && !watching:
		replies = []any{r.do(commands[0]...)}
	default:
		r.do("MULTI")
		for _, command := range commands {
			r.do(command...)
		}
		if replies, _ = r.do("EXEC").([]any); replies == nil && r.err == nil {
			return nil, lost
		}
	}
	if r.err != nil {
		return nil, r.err
	}
	for i, s := range c.Steps {
		var res ringcohort.Result
		if items, ok := replies[i].([]any); ok {
			for _, item := range items {
				res.Items = append(res.Items, ringcohort.Item{Value: []byte(text(item))})
			}
		} else if s.F == "get" && c.Kind == "reg" {
			res.Value = []byte(text(replies[i]))
		} else if s.F == "get" || s.F == "add" {
			res.Number = number(replies[i])
		}
		results = append(results, res)
	}
	return results, nil
}
