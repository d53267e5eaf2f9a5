package gateway

import (
	"crypto/md5" //nolint:gosec // Content-MD5 guards against damage, not attack
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"errors"
	"hash"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// A header that guards or narrows a write is honoured, or the write is refused.

// maxTags bounds an If-Match or If-None-Match, since a write may cost a transaction for each tag.
const maxTags = 32

// entityTags is a precondition's list of tags, from all of its header's lines (RFC 9110, 13.1).
type entityTags struct {
	given, any bool
	// strong and weak have the versions named, in rising order. Other tags match nothing.
	strong, weak []uint64
}

// listedTag also takes a version without its quotes.
var listedTag = regexp.MustCompile(`^(?:(W/)?"([^"\x00-\x20\x7f]*)"|([0-9]+))[ \t]*(?:,|$)`)

func (r request) preconditions() (match, noneMatch entityTags, err error) {
	if match, err = r.tags("If-Match"); err != nil {
		return match, noneMatch, err
	}
	noneMatch, err = r.tags("If-None-Match")
	return match, noneMatch, err
}

func (r request) tags(header string) (tags entityTags, err error) {
	lines := r.Header.Values(header)
	rest := strings.Join(lines, ",")
	tags = entityTags{given: len(lines) > 0, any: rest == "*"}
	if !tags.given || tags.any {
		return tags, nil
	}
	for count := 0; ; count++ {
		rest = strings.TrimLeft(rest, " \t,")
		match := listedTag.FindStringSubmatch(rest)
		switch {
		case rest == "" && count > 0:
			tags.strong = slices.Compact(slices.Sorted(slices.Values(tags.strong)))
			return tags, nil
		case match == nil || count == maxTags:
			return tags, txnjson.Invalid(`%s must be * or up to %d tags as ETag gave them, such as "7"`, header, maxTags)
		}
		rest = rest[len(match[0]):]
		text := match[2] + match[3]
		switch version, _ := strconv.ParseUint(text, 10, 64); {
		case strconv.FormatUint(version, 10) != text:
		case match[1] == "":
			tags.strong = append(tags.strong, version)
		default:
			tags.weak = append(tags.weak, version)
		}
	}
}

// errNoLength is for a body that the server would take to be empty.
var errNoLength = txnjson.Invalid("an HTTP/1.0 write needs a Content-Length")

// checkWriteHeaders refuses what the gateway cannot honour.
func (r request) checkWriteHeaders() error {
	if !r.ProtoAtLeast(1, 1) && r.Method != http.MethodDelete && !r.has("Content-Length") {
		return errNoLength
	}
	for _, header := range []string{"Content-Range", "Range"} {
		if r.has(header) {
			return txnjson.Invalid("a write takes no %s: a value is always written whole", header)
		}
	}
	if r.has("If-Unmodified-Since") && !r.has("If-Match") {
		return txnjson.Invalid("keys have no dates, so If-Unmodified-Since cannot be honoured: use If-Match with the ETag")
	}
	if slices.ContainsFunc(r.Header.Values("Content-Encoding"), func(e string) bool { return e != "" && !strings.EqualFold(e, "identity") }) {
		return txnjson.Invalid("send the body without a Content-Encoding")
	}
	if ids := r.Header.Values("Idempotency-Key"); len(ids) > 1 || len(ids) == 1 && r.requestID() == "" {
		return txnjson.Invalid("give one Idempotency-Key that is not empty, or none")
	}
	return nil
}

func (r request) has(header string) bool { return len(r.Header.Values(header)) > 0 }

// requestID drops the quotes that some libraries put round the header's value.
func (r request) requestID() string { return strings.Trim(r.Header.Get("Idempotency-Key"), `"`) }

// writeBody checks a write's headers before it reads the body, and the body against its digests.
func (r request) writeBody(limit int64, what string) ([]byte, error) {
	if err := r.checkWriteHeaders(); err != nil {
		return nil, err
	}
	if err := txnjson.CheckSize(r.ContentLength, limit, what); err != nil {
		return nil, err
	}
	most := r.ContentLength
	if most < 0 {
		most = limit
	}
	if err := r.held.Charge(int(most)); errors.Is(err, ringcohort.ErrUnavailable) {
		return nil, overloaded(r.Request, "the gateway's memory is taken by other callers' data")
	} else if err != nil {
		return nil, err
	}
	body, err := txnjson.ReadAtMost(r.body, limit, what)
	if err != nil {
		return nil, err
	}
	if err := checkDigests(r.Header, body); err != nil {
		return nil, err
	}
	return body, checkDigests(r.Trailer, body)
}

var digestAlgorithms = map[string]func() hash.Hash{"sha-256": sha256.New, "sha-512": sha512.New, "md5": md5.New}

// checkDigests knows the fields of RFC 9530, and the two older ones.
func checkDigests(fields http.Header, body []byte) error {
	digests := slices.Concat(fields.Values("Content-Digest"), fields.Values("Repr-Digest"), fields.Values("Digest"))
	for _, sum := range fields.Values("Content-MD5") {
		digests = append(digests, "md5="+sum)
	}
	checked := false
	for digest := range strings.SplitSeq(strings.Join(digests, ","), ",") {
		name, sum, _ := strings.Cut(strings.TrimSpace(digest), "=")
		if algorithm := digestAlgorithms[strings.ToLower(name)]; algorithm != nil {
			h := algorithm()
			h.Write(body)
			if strings.Trim(sum, ":") != base64.StdEncoding.EncodeToString(h.Sum(nil)) {
				return txnjson.Invalid("the body does not match its %s digest", name)
			}
			checked = true
		}
	}
	if len(digests) > 0 && !checked {
		return txnjson.Invalid("the body's digest cannot be checked: use sha-256 or sha-512")
	}
	return nil
}
