package redis

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"slices"
	"strings"
)

// redisVersion is the release whose replies these follow. Clients choose commands by it.
const redisVersion = "7.0.0"

func auth(s *session, args []string) any {
	password := args[len(args)-1]
	sum := sha256.Sum256([]byte(password))
	if subtle.ConstantTimeCompare(sum[:], s.token[:]) != 1 || password == "" || (len(args) == 2 && args[0] != "default") {
		return failure("WRONGPASS invalid username-password pair or user is disabled.")
	}
	s.authorised = true
	return ok
}

func hello(s *session, args []string) any {
	resp3, name := s.resp3, s.name
	if len(args) > 0 {
		if args[0] != "2" && args[0] != "3" {
			return failure("NOPROTO unsupported protocol version")
		}
		resp3, args = args[0] == "3", args[1:]
	}
	for len(args) > 0 {
		switch {
		case strings.EqualFold(args[0], "auth") && len(args) >= 3:
			if reply := auth(s, args[1:3]); reply != ok {
				return reply
			}
			args = args[3:]
		case strings.EqualFold(args[0], "setname") && len(args) >= 2:
			name, args = args[1], args[2:]
		default:
			return syntaxFailure
		}
	}
	if !s.authorised {
		return failure("NOAUTH HELLO must be called with the client already authenticated, or with AUTH default TOKEN")
	}
	s.resp3, s.name = resp3, name
	protocol := int64(2)
	if resp3 {
		protocol = 3
	}
	return pairs{"server", "ringcohort", "version", redisVersion, "proto", protocol, "id", int64(0),
		"mode", "standalone", "role", "master", "modules", []any{}}
}

func quit(_ context.Context, s *session, _ []string) any {
	s.quit = true
	return ok
}

func ping(s *session, args []string) any {
	if len(args) == 0 {
		return status("PONG")
	}
	return echo(s, args)
}

func echo(_ *session, args []string) any { return args[0] }

func selectDatabase(_ *session, args []string) any {
	if args[0] != "0" {
		return failure("ERR DB index is out of range")
	}
	return ok
}

func info(*session, []string) any {
	return "# Server\r\nserver_name:ringcohort\r\nredis_version:" + redisVersion +
		"\r\nredis_mode:standalone\r\n\r\n# Persistence\r\nloading:0\r\n\r\n# Replication\r\nrole:master\r\n"
}

// patientLibraries set no time for a whole pipeline after which they send it again.
var patientLibraries = []string{"ioredis", "node-redis", "redis-py"}

// patientGreeting is how redis-cli opens a connection, and stands until a library names itself. go-redis need not do that,
// but every version of it opens with "hello" or "auth".
const patientGreeting = "AUTH"

func client(s *session, args []string) any {
	switch sub := strings.ToLower(args[0]); {
	case sub == "setinfo" && len(args) == 3:
		if library, _, _ := strings.Cut(args[2], "("); strings.EqualFold(args[1], "lib-name") {
			s.patient = slices.Contains(patientLibraries, library)
		}
		return ok
	case sub == "setname" && len(args) == 2:
		s.name = args[1]
		return ok
	case sub == "getname" && s.name == "":
		return nil
	case sub == "getname":
		return s.name
	}
	return unknownSubcommand(args[0])
}

// settings is what benchmarks ask about: every write is durable before it is answered.
var settings = map[string]string{"save": "", "appendonly": "yes"}

func config(_ *session, args []string) any {
	if !strings.EqualFold(args[0], "get") {
		return unknownSubcommand(args[0])
	}
	found := pairs{}
	for _, name := range args[1:] {
		if value, known := settings[name]; known {
			found = append(found, name, value)
		}
	}
	return found
}

// commandTable is empty, which clients take as "no hints".
func commandTable(_ *session, args []string) any {
	if len(args) > 0 && strings.EqualFold(args[0], "count") {
		return int64(0)
	}
	return []any{}
}

func unknownSubcommand(name string) failure {
	return failure(fmt.Sprintf("ERR unknown subcommand '%.64s'", name))
}
