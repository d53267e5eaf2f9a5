package redis

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	osexec "os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/redcon"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/txnjson"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

func serve(t *testing.T, client Client) (addr string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, stop := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- New(client, "secret", 20*time.Second).Serve(ctx, listener) }()
	t.Cleanup(func() { stop(); assert.NoError(t, <-done) })
	return listener.Addr().String()
}

type caller struct {
	net.Conn
	replies *bufio.Reader
}

func dial(t *testing.T, network, addr string) caller {
	conn, err := net.Dial(network, addr)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return caller{conn, bufio.NewReader(conn)}
}

func login(t *testing.T, addr string) caller {
	c := dial(t, "tcp", addr)
	require.Equal(t, "+OK\r\n", c.say("AUTH secret"))
	return c
}

// say sends a command and returns the reply's bytes.
func (c caller) say(command string) string {
	if _, err := c.Write(redcon.AppendAny(nil, strings.Fields(command))); err != nil {
		return err.Error()
	}
	return c.hear()
}

func (c caller) hear() string {
	reply, err := c.replies.ReadString('\n')
	if err != nil {
		return err.Error()
	}
	count, _ := strconv.Atoi(strings.TrimSpace(reply[1:]))
	switch {
	case reply[0] == '$' && count >= 0:
		body := make([]byte, count+2)
		_, _ = io.ReadFull(c.replies, body)
		return reply + string(body)
	case reply[0] == '%':
		count *= 2
	case reply[0] != '*':
		count = 0
	}
	for range count {
		reply += c.hear()
	}
	return reply
}

func realRedis(t *testing.T) (socket string) {
	if _, err := osexec.LookPath("redis-server"); err != nil {
		t.Skip("redis-server is not installed")
	}
	socket = filepath.Join(t.TempDir(), "s")
	server := osexec.CommandContext(t.Context(), "redis-server", "--port", "0", "--unixsocket", socket, "--save", "")
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	require.Eventually(t, func() bool {
		conn, err := net.Dial("unix", socket)
		return err == nil && conn.Close() == nil
	}, 10*time.Second, 10*time.Millisecond)
	return socket
}

// randomCommand fills in a pattern: K is a key, V a value, N a small number, T a ttl, D a date and C a condition.
func randomCommand(random *rand.Rand) string {
	pick := func(choices, separator string) string {
		all := strings.Split(choices, separator)
		return all[random.IntN(len(all))]
	}
	words := strings.Fields(pick("GET K|MGET K K K|SET K V|SET K V NX|SET K V XX|SET K V GET|SET K V NX GET|SET K V NX XX|SETNX K V|"+
		"MSET K V K V|MSET K V K|DEL K K|DEL K|EXISTS K K|TYPE K|INCR K|DECR K|INCRBY K V|DECRBY K V|RPUSH K V|RPUSH K V V V|RPUSH K x x|"+
		"LINDEX K N|LINDEX K V|LTRIM K N N|LTRIM K N -1|LTRIM K V V|RPUSH K N N N N N N|"+
		"LLEN K|LRANGE K N N|LRANGE K 0 -1|LRANGE K V V|LREM K N V|LREM K N x|MULTI|EXEC|EXEC|DISCARD|WATCH K|UNWATCH|PING|ECHO V|GET|"+
		"SET K V EX T|SET K V PX T NX|SET K V EXAT D|SET K V PXAT D GET|SET K V KEEPTTL|SET K V EX T KEEPTTL|SET K V EX|SETEX K T V|PSETEX K T V|UNLINK K K|"+
		"GETEX K|GETEX K EX T|GETEX K PXAT D|GETEX K PERSIST|GETEX K KEEPTTL|EXPIRE K T|PEXPIRE K T|EXPIRE K T NX|PEXPIRE K T XX|EXPIREAT K D|"+
		"PEXPIREAT K D C|EXPIREAT K D C C|PERSIST K|TTL K|TTL K|PTTL K|EXPIRETIME K|PEXPIRETIME K", "|"))
	for i, word := range words {
		switch word {
		case "K":
			words[i] = pick("a b c {g}d", " ")
		case "V":
			words[i] = pick("x x \xff\x00 1 -7 01 +1 9223372036854775807 -9223372036854775808", " ")
		case "T":
			words[i] = pick("200000000 200000000 300000000 0 -5 x 9223372036854775807", " ")
		case "D":
			if words[i] = pick("7000000000 8000000000 9000000000 1 0 x", " "); slices.Contains(words, "PXAT") || words[0] == "PEXPIREAT" {
				words[i] += "000"
			}
		case "C":
			words[i] = pick("NX XX GT LT lt no", " ")
		case "N":
			words[i] = strconv.Itoa(random.IntN(9) - 4)
		}
	}
	return strings.Join(words, " ")
}

var longInteger = regexp.MustCompile(`:\d{6,13}\r`)

// roughly rounds times to a few digits, since the two servers count a ttl from different instants.
func roughly(reply string) string {
	return longInteger.ReplaceAllStringFunc(reply, func(text string) string {
		n, _ := strconv.ParseFloat(text[1:len(text)-1], 64)
		for _, now := range []float64{float64(time.Now().Unix()), float64(time.Now().UnixMilli())} {
			if now < n && n < 2*now {
				return fmt.Sprintf(":now+%.1e\r", n-now)
			}
		}
		return fmt.Sprintf(":%.1e\r", n)
	})
}

func compareWithRedis(t *testing.T, client Client, steps int) {
	theirs, ours := dial(t, "unix", realRedis(t)), login(t, serve(t, client))
	random := rand.New(rand.NewPCG(1, 2))
	for step := range steps {
		if step == steps/2 {
			for _, c := range []caller{theirs, ours} {
				c.say("DISCARD")
				require.Contains(t, c.say("HELLO 3"), "proto\r\n:3\r\n")
			}
		}
		command := randomCommand(random)
		require.Equal(t, roughly(theirs.say(command)), roughly(ours.say(command)), "step %d: %q", step, command)
	}
}

func TestRepliesMatchRedis(t *testing.T) { compareWithRedis(t, &wholetest.Memory{}, 40000) }

func TestRepliesMatchRedisOnARing(t *testing.T) { compareWithRedis(t, wholetest.Ring(t), 1200) }

func TestNothingWorksWithoutThePassword(t *testing.T) {
	c := dial(t, "tcp", serve(t, &wholetest.Memory{}))
	for command, want := range map[string]string{
		"GET a": "-NOAUTH", "MULTI": "-NOAUTH", "HELLO 3": "-NOAUTH", "AUTH secre": "-WRONGPASS", "AUTH root secret": "-WRONGPASS",
		"HELLO 3 AUTH default no": "-WRONGPASS", "HELLO 4": "-NOPROTO", "FLUSHALL": "-NOAUTH", "SCAN 0": "-NOAUTH", "EVAL return 0": "-NOAUTH",
	} {
		assert.Contains(t, c.say(command), want, command)
	}
	assert.Contains(t, c.say("HELLO 3 AUTH default secret"), "%7")
	assert.Equal(t, "_\r\n", c.say("GET a"))
	assert.Contains(t, c.say("SHUTDOWN"), "-ERR unknown command 'SHUTDOWN'")
	assert.Contains(t, c.say("FLUSHALL"), "-DENIED")
	assert.Contains(t, c.say("SET a 1 EX 0"), "invalid expire time")
}

func TestBadInputEndsOnlyItsConnection(t *testing.T) {
	addr := serve(t, &wholetest.Memory{})
	for _, input := range []string{"*1\r\n$9223372036854775807\r\nx\r\n", "*x\r\n", strings.Repeat("x", maxStrangerBytes)} {
		c := dial(t, "tcp", addr)
		_, err := c.Write([]byte(input))
		require.NoError(t, err)
		assert.Contains(t, c.hear(), "-ERR Protocol error")
	}
	assert.Equal(t, "+PONG\r\n", login(t, addr).say("PING"))
}

func TestWatchedIncrementsLoseNothing(t *testing.T) {
	addr := serve(t, &wholetest.Memory{})
	login(t, addr).say("SET n 0")
	var writers sync.WaitGroup
	for range 8 {
		c := login(t, addr)
		writers.Go(func() {
			for done := 0; done < 25; {
				c.say("WATCH n")
				n, _ := strconv.Atoi(strings.Fields(c.say("GET n"))[1])
				c.say("MULTI")
				c.say(fmt.Sprint("SET n ", n+1))
				if c.say("EXEC") != "*-1\r\n" {
					done++
				}
			}
		})
	}
	writers.Wait()
	assert.Equal(t, "$3\r\n200\r\n", login(t, addr).say("GET n"))
}

func TestListsLongerThanAPage(t *testing.T) {
	c := login(t, serve(t, &wholetest.Memory{}))
	assert.Equal(t, ":402\r\n", c.say("RPUSH l y "+strings.Repeat("x ", 400)+"y"))
	assert.Equal(t, ":1\r\n", c.say("LREM l -1 y"))
	assert.Equal(t, "*1\r\n$1\r\nx\r\n", c.say("LRANGE l -1 -1"))
	assert.Equal(t, "*1\r\n$1\r\ny\r\n", c.say("LRANGE l 0 0"))
}

func TestAnUnknownOutcomeIsNotRepeated(t *testing.T) {
	tries := make(chan struct{}, 10)
	c := login(t, serve(t, &wholetest.Memory{Before: func(ringcohort.Txn) error {
		tries <- struct{}{}
		return txnjson.Errorf("outcome_unknown", "no answer")
	}}))
	assert.Contains(t, c.say("INCR n"), "-OUTCOME_UNKNOWN ")
	assert.Contains(t, c.say("SET n 1"), "-OUTCOME_UNKNOWN ")
	assert.Len(t, tries, 2)
}

// A client matches EXEC's replies with its commands by their places.
func TestAuthAndHelloAreQueuedLikeOtherCommands(t *testing.T) {
	c := login(t, serve(t, &wholetest.Memory{}))
	require.Equal(t, "+OK\r\n", c.say("MULTI"))
	for _, command := range []string{"AUTH secret", "HELLO 4", "COMMAND COUNT"} {
		require.Equal(t, "+QUEUED\r\n", c.say(command))
	}
	require.Equal(t, "*3\r\n+OK\r\n-NOPROTO unsupported protocol version\r\n:0\r\n", c.say("EXEC"))
}

func TestAKeyThatIsWatchedAgainCountsOnce(t *testing.T) {
	c := login(t, serve(t, &wholetest.Memory{}))
	watch := "WATCH 0"
	for i := range ringcohort.MaxTxnKeys {
		watch += fmt.Sprint(" ", i)
	}
	require.Equal(t, "+OK\r\n", c.say(watch))
	require.Equal(t, "+OK\r\n", c.say("SET 0 changed"))
	require.Equal(t, "+OK\r\n", c.say(watch))
	require.Equal(t, "+OK\r\n", c.say("MULTI"))
	require.Equal(t, "*-1\r\n", c.say("EXEC"), "the first watch still holds")
	require.Equal(t, "+OK\r\n", c.say(watch))
	require.Contains(t, c.say("WATCH another"), "TOO_LARGE")
	require.Equal(t, "+OK\r\n", c.say("MULTI"))
	require.Contains(t, c.say("EXEC"), "a WATCH on this connection had failed")
}
