//go:build !earlier

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort"
)

func init() {
	workloads["officers"] = func(t *trial) func(context.Context) { return newSociety(t).run }
	scenarios["society"] = func(flags *flag.FlagSet) func() bool {
		length := flags.Duration("for", 2*time.Minute, "")
		return func() bool {
			t := &trial{ring: newRing("society", shape{peers: 4, cohort: 4, arcPeers: 2})}
			defer t.close()
			ctx, cancel := context.WithTimeout(context.Background(), *length)
			defer cancel()
			newSociety(t).run(ctx)
			v := verdicts{}
			for _, f := range t.e.Facts {
				v.check(f.Promise, f.Holds, "%s", f.What)
			}
			return v.print()
		}
	}
	scenarios["spares"] = func(flags *flag.FlagSet) func() bool {
		control := flags.Bool("control", false, "leave out the failed tries, the race and the restore")
		return func() bool {
			r := newRing("spares", shape{peers: 4, cohort: 4, arcPeers: 64})
			defer r.close()
			c, v := newClub(&trial{ring: r}), verdicts{}
			c.failedSpares(v, *control)
			c.racingSpares(v, *control)
			c.restoredOfficer(v, *control)
			return v.print()
		}
	}
}

// society takes drawn steps as an app's owner, officers and members, and then tries passes against a model of which still count.
type society struct {
	*trial
	file    string
	owner   *ringcohort.Client
	people  []*person
	ended   []*pass
	backups []string
	steps   []string
}

type person struct {
	name string
	// passes has the most senior first.
	passes  []*pass
	removed bool
}

type pass struct {
	*ringcohort.App
	name string
}

var societyGroups = []string{"board", "tools", "notes"}

func newSociety(t *trial) *society {
	s := &society{trial: t, file: t.dir + "/society.json"}
	sh(t.bin, "invite", "app", "society", "--members", "--steward", t.stewards[0], "--out", s.file)
	s.owner = openBlank(s.file)
	return s
}

// finish runs a step again, as its errors say to.
func (s *society) finish(step func(context.Context) error) (err error) {
	until(5*time.Minute, func() bool {
		err = step(context.Background())
		return codeOf(err) != "unavailable" && codeOf(err) != "unknown"
	})
	return err
}

func (s *society) does(what string, step func(context.Context) error) bool {
	err := s.finish(step)
	s.steps = append(s.steps, what)
	say("  %s: %v", what, err)
	return s.expect("steps_succeed", err == nil, "%s: %v", what, err)
}

func (s *society) as(p *pass, what string, step func(context.Context, *ringcohort.Client) error) bool {
	db := get(ringcohort.Connect(p.App, ringcohort.Remember("")))
	defer db.Close()
	return s.does(p.name+" "+what, func(ctx context.Context) error { return step(ctx, db) })
}

func (s *society) end(p *person, from int) {
	s.ended, p.passes = append(s.ended, p.passes[from:]...), p.passes[:from:from]
}

func (s *society) join(p *person, link string) {
	id := ringcohort.JoinWith(ringcohort.RequestID(fmt.Sprint(rand.Int())))
	s.does(p.name+" joins", func(ctx context.Context) error {
		if rand.N(2) == 0 { // its first try is cut short
			short, cancel := context.WithTimeout(ctx, rand.N(600*time.Millisecond))
			defer cancel()
			_, _ = ringcohort.Join(short, link, ringcohort.Remember(""), id)
		}
		file, err := ringcohort.Join(ctx, link, ringcohort.Remember(""), id)
		if err == nil {
			p.passes = []*pass{{file, fmt.Sprint(p.name, "#", len(s.steps))}}
		}
		return err
	})
}

func (s *society) reset(p *person) {
	var link ringcohort.Invitation
	if s.does("reset "+p.name, func(ctx context.Context) (err error) { link, err = s.owner.ResetMember(ctx, p.name, 0); return err }) {
		s.end(p, 0)
		s.join(p, link.Link)
	}
}

func (s *society) invite(p *person, options ...ringcohort.InviteOption) {
	s.does("invite "+p.name, func(ctx context.Context) error {
		if _, err := s.owner.Invite(ctx, p.name, 0, options...); codeOf(err) != "check_failed" {
			return err
		}
		return nil
	})
	p.removed = false
	s.reset(p) // the first link may have been lost
}

func (s *society) roster() map[string]ringcohort.Member {
	byName := map[string]ringcohort.Member{}
	must(s.finish(func(ctx context.Context) error {
		all, err := s.owner.Members(ctx)
		for _, m := range all {
			byName[m.Name], byName[m.Address] = m, m
		}
		return err
	}))
	return byName
}

func (s *society) order(args ...string) {
	s.does(fmt.Sprint(args), func(context.Context) error {
		switch out, status := s.command(hub, 3*time.Minute, args...); {
		case status == 75 || status == 76:
			return ringcohort.ErrUnavailable
		case status != 0 && (status != 4 || slices.Contains(args, "--replace")): // a plain import keeps what differs
			return errors.New(out)
		}
		return nil
	})
}

func (s *society) grant(p *person, group string) {
	s.does(fmt.Sprint("grant ", p.name, " ", group), func(ctx context.Context) error {
		return s.owner.Grant(ctx, p.name, ringcohort.Grant{Group: group, Right: ringcohort.RightWrite})
	})
}

func (s *society) admit(officer *pass) {
	role := ringcohort.Role{Name: fmt.Sprint("role", len(s.steps)), Grants: []ringcohort.Grant{{Group: "board", Right: ringcohort.RightWrite}}, Accounts: []ringcohort.Account{{Currency: currency, CreditLimit: 1000}}}
	s.does("reserve", func(ctx context.Context) error { _, err := s.owner.Reserve(ctx, role, 1, 0); return err })
	var link ringcohort.Invitation
	if s.as(officer, "admits", func(ctx context.Context, db *ringcohort.Client) (err error) {
		link, err = db.Admit(ctx, role.Name, role.Name)
		return err
	}) {
		p := &person{name: s.roster()[link.Address].Name}
		s.people = append(s.people, p)
		s.join(p, link.Link)
	}
}

func (s *society) rekey() {
	next := fmt.Sprint(s.dir, "/society", len(s.steps))
	old := regexp.MustCompile(`revoke (\w+)`).FindStringSubmatch(sh(s.bin, "rekey", "--app", s.file, "--out", next+".json"))[1]
	s.order("admit", next+".request.json", "--replace-key", "--quota", "0", "--steward", s.stewards[0])
	s.order("accept", next+".card.json", "--app", next+".json")
	say("  the old key is %s", old)
	s.owner.Close()
	s.file = next + ".json"
	s.owner = openBlank(s.file)
	for _, p := range s.people {
		if !p.removed {
			s.reset(p)
		}
	}
}

func (s *society) step() {
	roster, p := s.roster(), s.people[rand.N(len(s.people))]
	var officer *person
	for _, o := range s.people {
		if len(o.passes) > 0 && slices.ContainsFunc(roster[o.name].Grants, func(g ringcohort.Grant) bool { return g.Group == ringcohort.Officers }) {
			officer = o
		}
	}
	place, group := rand.N(max(len(p.passes), 1)), societyGroups[rand.N(len(societyGroups))]
	switch n := rand.N(100); {
	case n < 10 || s.backups == nil:
		s.backups = append(s.backups, fmt.Sprint(s.dir, "/society", len(s.steps), ".jsonl"))
		s.order("export", "--app", s.file, "--out", s.backups[len(s.backups)-1])
	case n < 22:
		s.order("import", s.backups[max(len(s.backups)-1-rand.N(4), 0)], "--app", s.file, []string{"--replace", "--replace", "--overwrite"}[rand.N(3)])
	case n < 23:
		s.rekey()
	case p.removed:
		s.invite(p, ringcohort.Returning())
	case n < 26:
		s.does("remove "+p.name, func(ctx context.Context) error { return s.owner.RemoveMember(ctx, p.name, "") })
		s.end(p, 0)
		p.removed = true
	case n < 29, n < 50 && len(p.passes) == 0:
		s.reset(p)
	case n < 35 && slices.ContainsFunc(roster[p.name].Grants, func(g ringcohort.Grant) bool { return g.Group == group }):
		_ = s.finish(func(ctx context.Context) error { return s.owner.RemoveMember(ctx, p.name, group) }) // a second try may find nothing
	case n < 42 || len(p.passes) == 0:
		s.grant(p, group)
	case n < 48:
		s.does("open an account for "+p.name, func(ctx context.Context) error {
			return s.owner.OpenAccount(ctx, p.name, ringcohort.Account{Currency: currency, CreditLimit: 1000})
		})
	case n < 52, n < 62 && officer == nil:
		s.grant(p, ringcohort.Officers)
	case n < 57 && len(s.people) < 6:
		s.admit(officer.passes[0])
	case n < 62 && officer != p:
		s.as(officer.passes[0], "suspends "+p.name, func(ctx context.Context, db *ringcohort.Client) error { return db.Suspend(ctx, roster[p.name].Address) })
		s.end(p, 0)
	case n < 85 && len(p.passes) < 4:
		s.as(p.passes[place], "makes a spare", func(ctx context.Context, db *ringcohort.Client) error {
			file, err := db.Spare(ctx)
			if err == nil {
				p.passes = slices.Insert(p.passes, place, &pass{file, fmt.Sprint(p.name, "#", len(s.steps))})
			}
			return err
		})
	default:
		s.as(p.passes[place], "takes over", func(ctx context.Context, db *ringcohort.Client) error { return db.TakeOver(ctx) })
		s.end(p, place+1)
	}
}

// try has a pass read and write in each group, and read its account and pay. It may do just what the roster gives its member.
func (s *society) try(p *pass, rights ringcohort.Member, payee string) {
	db := get(ringcohort.Connect(p.App, ringcohort.Remember("")))
	defer db.Close()
	judge := func(what string, may bool, call func(context.Context) error) {
		err := s.finish(call)
		if last := s.steps[max(len(s.steps)-4, 0):]; may {
			s.expect("a_listed_pass_is_served", answered(codeOf(err)) || codeOf(err) == "not_found", "%s %s: %v, after %q", p.name, what, err, last)
		} else {
			s.expect("an_ended_pass_is_denied", errors.Is(err, ringcohort.ErrDenied), "%s %s: %v, after %q", p.name, what, err, last)
		}
	}
	for _, group := range societyGroups {
		may := slices.ContainsFunc(rights.Grants, func(g ringcohort.Grant) bool { return g.Group == group && g.BudgetBytes > 0 })
		judge("gets in "+group, may, func(ctx context.Context) error { _, err := db.Get(ctx, "{"+group+"}x"); return err })
		judge("puts in "+group, may, func(ctx context.Context) error { _, err := db.Put(ctx, "{"+group+"}x", []byte(p.name)); return err })
	}
	may := len(rights.Accounts) > 0 && rights.Accounts[0].BudgetBytes > 0
	judge("reads its balance", may, func(ctx context.Context) error { _, err := db.Balance(ctx, "", currency); return err })
	if may && payee != db.Address() {
		judge("pays", may, func(ctx context.Context) error { _, err := db.Pay(ctx, payee, 1, currency); return err })
	}
}

func (s *society) run(ctx context.Context) {
	for i := range 3 {
		s.people = append(s.people, &person{name: holder(i)})
		s.invite(s.people[i])
		s.grant(s.people[i], "board")
	}
	for ctx.Err() == nil {
		s.step()
		roster := s.roster()
		var tries []func()
		for _, p := range s.people {
			if len(p.passes) > 0 {
				tries = append(tries, func() { s.try(p.passes[rand.N(len(p.passes))], roster[p.name], roster[holder(0)].Address) })
			}
		}
		for i, p := range s.ended {
			if i >= len(s.ended)-4 || rand.N(len(s.ended)) < 3 {
				tries = append(tries, func() { s.try(p, ringcohort.Member{}, "") })
			}
		}
		parallel(4, len(tries), func(i int) { tries[i]() })
	}
	s.expect("round_reached_its_case", len(s.steps) > 100, "%d steps", len(s.steps))
}

// failedSpares has a member ask for a spare while one of its budgets is spent, and again once it has more.
func (c club) failedSpares(v verdicts, control bool) {
	ctx := context.Background()
	budget := func(bytes int64) {
		must(c.owner.Grant(ctx, holder(0), ringcohort.Grant{Group: "board", Right: ringcohort.RightPost, BudgetBytes: bytes}))
	}
	budget(1)
	for i := 0; i < 7 && !control; i++ {
		_, _ = c.members[0].Spare(ctx) // it says to run it again
	}
	budget(1_000_000)
	_, err := c.members[0].Spare(ctx)
	v.check("a_failed_spare_takes_no_place", err == nil, "a member with one pass is told: %v", err)
}

// racingSpares has a tablet shut a phone out while the senior of both makes another spare.
func (c club) racingSpares(v verdicts, control bool) {
	ctx := context.Background()
	open := func(file *ringcohort.App, err error) *ringcohort.Client {
		return get(ringcohort.Connect(get(file, err), ringcohort.Remember("")))
	}
	for i := range 20 {
		phone := get(c.admit(fmt.Sprint("racer", i)))
		paper, tablet := open(phone.Spare(ctx)), open(phone.Spare(ctx))
		get(paper.Balance(ctx, "", currency))
		get(tablet.Balance(ctx, "", currency))
		made := make(chan error, 1)
		time.AfterFunc(rand.N(5*time.Millisecond), func() { _, err := paper.Spare(ctx); made <- err })
		if control {
			made <- <-made
		}
		refused := tablet.TakeOver(ctx)
		if <-made; refused != nil {
			continue
		}
		_, err := phone.Pay(ctx, c.members[1].Address(), 1, currency)
		v.check("a_struck_pass_stays_out", errors.Is(err, ringcohort.ErrDenied), "the phone's payment after the take-over: %v", err)
		phone.Close()
		paper.Close()
		tablet.Close()
	}
}

// restoredOfficer has an officer keep a link, lose her office by a restore, and then be removed.
func (c club) restoredOfficer(v verdicts, control bool) {
	ctx, app := context.Background(), c.dir+"/members.json"
	get(c.owner.Reserve(ctx, ringcohort.Role{Name: "member", Accounts: []ringcohort.Account{{Currency: currency, CreditLimit: opening}}}, 1, 0))
	sh(c.bin, "export", "--app", app, "--out", c.dir+"/backup")
	must(c.owner.Grant(ctx, holder(2), ringcohort.Grant{Group: ringcohort.Officers, Right: ringcohort.RightWrite}))
	kept := get(c.members[2].Admit(ctx, "member", "a friend"))
	if !control {
		sh(c.bin, "import", c.dir+"/backup", "--replace", "--app", app)
	}
	must(c.owner.RemoveMember(ctx, holder(2), ""))
	file, err := ringcohort.Join(ctx, kept.Link, ringcohort.Remember(""))
	if err == nil {
		_, err = get(ringcohort.Connect(file, ringcohort.Remember(""))).Pay(ctx, c.members[1].Address(), opening, currency)
	}
	v.check("a_removed_officers_link_is_dead", err != nil, "she joined with it, and spent its credit")
}
