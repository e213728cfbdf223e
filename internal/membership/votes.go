package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/paste"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// Vouch votes for the newcomers whose requests are in text. Text may instead be the IDs of open motions, or the
// name of a former member.
func (d *Desk) Vouch(ctx context.Context, text string) error {
	codes, err := findAll(text, paste.Request)
	if errors.Is(err, paste.ErrNone) {
		return d.vouchByName(ctx, text)
	}
	if err != nil {
		return err
	}
	var motions []*statement.Motion
	for _, code := range codes {
		var request statement.Request
		if err := code.Decode(&request); err != nil {
			return err
		}
		if !request.Valid(d.state.Cooperative()) {
			return fmt.Errorf("the request of %q is for another cooperative, so no vote was cast: send them the output of `keyroute invite`", request.Card.Name)
		}
		switch m, known := d.state.Member(request.Card.Key); {
		case known && !m.Expelled && !d.isOpenAdmission(m.Key):
			say(d.out, "%s is a member already.", d.memberName(m.Key))
		case known && m.Expelled && m.Established:
			return fmt.Errorf("%s was a member before, so no vote was cast: to readmit them, run `keyroute vouch %s`", d.memberName(m.Key), longID(m.Key))
		default:
			d.noteNamesakes(request.Card)
			motions = append(motions, d.admissionOf(&request))
		}
	}
	return d.vote(ctx, motions...)
}

func longID(key identity.Key) string { return key.String()[:16] }

func (d *Desk) isOpenAdmission(member identity.Key) bool {
	return !d.state.SettledMember(member).Established
}

func (d *Desk) admissionOf(request *statement.Request) *statement.Motion {
	return d.state.Propose(statement.Motion{Kind: statement.AdmitMember, Request: request})
}

func (d *Desk) vouchByName(ctx context.Context, text string) error {
	if m, err := d.findMember(text, true); err == nil {
		return d.readmit(ctx, m)
	} else if errors.Is(err, errAmbiguous) {
		return err
	}
	typed := strings.Fields(text)
	if len(typed) == 0 || slices.ContainsFunc(typed, func(word string) bool { return strings.Trim(strings.ToLower(word), "0123456789abcdef") != "" }) {
		return fmt.Errorf("%w. It is no motion's ID and no former member's name either", paste.ErrNone)
	}
	motions, err := d.findMotions(typed)
	if err != nil {
		return err
	}
	for _, m := range motions {
		if m.Kind == statement.Expel || m.Kind == statement.Settle || m.Kind == statement.Leave {
			return fmt.Errorf("that motion is to %s: if you agree, use `keyroute expel` or `keyroute settle`", d.state.Describe(m))
		}
		if err := d.checkHandOver(m); err != nil {
			return err
		}
	}
	return d.vote(ctx, motions...)
}

// readmit does what brings a member back, which depends on how far their removal has gone.
func (d *Desk) readmit(ctx context.Context, m ledger.Member) error {
	if d.state.SettledMember(m.Key).Expelled {
		if d.state.Forfeited(m.Key) {
			say(d.out, "%s has been gone for over a year, so their data may have been deleted.", d.memberName(m.Key))
		}
		return d.vote(ctx, d.state.Propose(statement.Motion{Kind: statement.Readmit, Subject: m.Key}))
	}
	for _, o := range d.state.Open() {
		if kind := o.Motion.Kind; o.Carried && o.Motion.Subject == m.Key && (kind == statement.Expel || kind == statement.Leave) {
			if kind == statement.Leave {
				return fmt.Errorf("%s has left, and can be readmitted once that is settled, by the laptops or by `keyroute settle`", d.memberName(m.Key))
			}
			return fmt.Errorf("the expulsion of %s is not settled yet. It ends if enough of its voters run `keyroute withdraw %s`, "+
				"or if %d senior members run `keyroute object %[2]s`", d.memberName(m.Key), o.ID.Short(), 2*d.state.Threshold())
		}
	}
	request, ok := d.state.RequestOf(m.Key)
	if !ok {
		return fmt.Errorf("ask %s for their request, which is in %s on their device", d.memberName(m.Key), codeFile)
	}
	return d.vote(ctx, d.admissionOf(request))
}

// Invite makes invitations that admit their holders at once, and votes to approve them.
func (d *Desk) Invite(ctx context.Context, count int, public string) error {
	if count < 1 || count > statement.MaxAdmissions {
		return fmt.Errorf("make from 1 to %d invitations at a time", statement.MaxAdmissions)
	}
	inv, caveat, err := invitation(ctx, d.dir, public)
	if err != nil {
		return err
	}
	m, codes := &statement.Motion{Kind: statement.Invite, Subject: inv.Member}, make([]string, count)
	for i := range codes {
		secret := identity.Generate()
		m.Keep, codes[i] = append(m.Keep, roster.Hash(secret.Key())), paste.Encode(paste.Approved, approved{inv, secret.Seed()})
	}
	if err := d.vote(ctx, m); err != nil {
		return err
	}
	say(d.out, "\nOnce that is carried, each code below admits the first person who runs `keyroute join --name THEIRNAME` with it, "+
		"for about three months.\nSend each to one person, privately. They are stored nowhere and never shown again.%s\n\n%s",
		caveat, strings.Join(codes, "\n\n"))
	return nil
}

// AddHome votes to admit the home that a member keeps.
func (d *Desk) AddHome(ctx context.Context, keeper string) error {
	m, err := d.FindMember(keeper)
	if err != nil {
		return err
	}
	if len(d.handOversInForce(m.Key)) > 0 {
		return fmt.Errorf("the hand-over of the home that %s kept is not settled yet, and they can keep another only after that: see `keyroute members`", d.memberName(m.Key))
	}
	motion := d.state.Propose(statement.Motion{Kind: statement.AdmitHome, Subject: m.Key})
	if len(d.state.HomesOf(m.Key)) > 0 && !d.state.InForce(motion.ID()) {
		return fmt.Errorf("%s keeps a home already, and nobody keeps two: add laptops to it with `keyroute donate`", d.memberName(m.Key))
	}
	return d.vote(ctx, motion)
}

// Expel votes to expel a member, with their devices and their home. It first says what that affects.
func (d *Desk) Expel(ctx context.Context, who string) error {
	m, err := d.FindMember(who)
	if err != nil && !errors.Is(err, errAmbiguous) {
		// An expulsion that is in force still takes votes, until it is settled.
		if former, formerErr := d.findMember(who, true); formerErr == nil && !former.Lapsed && !d.state.SettledMember(former.Key).Expelled {
			m, err = former, nil
		}
	}
	if err != nil {
		return err
	}
	motion := d.state.Propose(statement.Motion{Kind: statement.Expel, Subject: m.Key})
	if _, err := d.cast(statement.For, motion); err != nil {
		return err
	}
	d.sayWhatGoes("Expelling "+d.memberName(m.Key), "their", m.Key)
	if err := d.confirm(); err != nil {
		return err
	}
	return d.vote(ctx, motion)
}

func (d *Desk) sayWhatGoes(what, whose string, member identity.Key) {
	var own, laptops []string
	devices := d.state.DevicesOf(member)
	for _, m := range d.handOversInForce(member) { // they lapse without this member's vote
		devices = slices.Concat(devices, d.laptopsOf(m.Transfer.Heir))
	}
	for _, e := range devices {
		if e.IsHost() && !e.Revoked {
			laptops = append(laptops, fmt.Sprintf("%s (%s)", e.Name, Size(e.Capacity)))
		} else if !e.Revoked {
			own = append(own, e.Name)
		}
	}
	say(d.out, "%s shuts out %s: %s.\nNobody can use %s buckets then, guests included. The data is kept for %d weeks after this is final, "+
		"and returns with a readmission. After that it is deleted.", what, plural(len(own), "own device"), cmp.Or(strings.Join(own, ", "), "none"), whose, ledger.ForfeitWeeks)
	if len(laptops) > 0 {
		say(d.out, "It also removes %d of the cooperative's %d laptops: %s. They hold other members' data, which is copied from them "+
			"while they keep running. That can take days.", len(laptops), len(d.state.Hosts()), strings.Join(laptops, ", "))
	}
	if n := len(slices.DeleteFunc(d.state.Open(), func(o ledger.Standing) bool { return !o.Carried || !slices.Contains(o.Voters, member) })); n > 0 {
		say(d.out, "It takes %s vote from %s, which may lapse unless another member adds one.", whose, plural(n, "unsettled decision"))
	}
}

// Withdraw takes back this member's votes or objections.
func (d *Desk) Withdraw(ctx context.Context, typed []string) error {
	me, err := d.me()
	if err != nil {
		return err
	}
	mine := func(o ledger.Standing) bool { return slices.Contains(o.Voters, me) || slices.Contains(o.Objectors, me) }
	return d.dissent(ctx, statement.Withdrawn, "You no longer vote on the motion to", typed, slices.DeleteFunc(d.state.Open(), func(o ledger.Standing) bool { return !mine(o) }))
}

// Object votes against motions.
func (d *Desk) Object(ctx context.Context, typed []string) error {
	return d.dissent(ctx, statement.Against, "You object to the motion to", typed, d.state.Open())
}

func (d *Desk) dissent(ctx context.Context, stance statement.Stance, done string, typed []string, among []ledger.Standing) error {
	what := "open motion"
	if stance == statement.Withdrawn {
		what = "unsettled motion with your vote"
	}
	var motions []*statement.Motion
	for _, one := range typed {
		o, err := pick(among, one, what, "keyroute members", func(o ledger.Standing) (string, string) { return d.subjectName(o.Motion), o.ID.String() })
		if err != nil {
			return err
		}
		motions = append(motions, o.Motion)
	}
	statements, err := d.cast(stance, motions...)
	if err == nil {
		err = d.publish(ctx, statements...)
	}
	if err != nil {
		return err
	}
	open := d.openByID()
	for _, m := range motions {
		if o, ok := open[m.ID()]; ok {
			say(d.out, "%s %s. It has %s.", done, d.state.Describe(m), d.progress(o))
		} else {
			say(d.out, "%s %s, which has no votes left.", done, d.state.Describe(m))
		}
	}
	return nil
}

func (d *Desk) subjectName(m *statement.Motion) string {
	if m.Request != nil {
		return m.Request.Card.Name
	}
	member, _ := d.state.Member(m.Subject)
	return member.Name
}

// Settle votes to make final the motions in force and those in also, and to void those in drop.
func (d *Desk) Settle(ctx context.Context, also, drop []string) error {
	var ids [2][]roster.Hash
	for i, list := range [][]string{also, drop} {
		motions, err := d.findMotions(list)
		if err != nil {
			return err
		}
		for _, m := range motions {
			ids[i] = append(ids[i], m.ID())
		}
	}
	proposals, err := d.state.Settlements(ids[0], ids[1])
	if err != nil {
		return err
	}
	if len(proposals) == 0 {
		say(d.out, "There is nothing to settle.")
		return nil
	}
	seniors := 0
	for _, open := range d.state.Open() {
		if slices.ContainsFunc(proposals, func(m *statement.Motion) bool { return slices.Contains(m.Keep, open.ID) }) {
			say(d.out, "Final: %s", d.state.Describe(open.Motion))
			if open.Motion.Kind == statement.AdmitMember {
				seniors++
			}
		} else if slices.Contains(ids[1], open.ID) {
			say(d.out, "Void: %s", d.state.Describe(open.Motion))
		}
	}
	if seniors > 0 {
		say(d.out, "\nSettling by hand makes %s senior. Seniors decide about homes and expulsions, so do this only for people whom you know of. "+
			"Otherwise leave admissions to the laptops.", plural(seniors, "newcomer"))
	}
	if err := d.confirm(); err != nil {
		return err
	}
	return d.vote(ctx, proposals...)
}

func (d *Desk) findMotions(typed []string) (motions []*statement.Motion, err error) {
	open := d.state.Open()
	for _, one := range typed {
		o, err := pick(open, one, "open motion", "keyroute members", func(s ledger.Standing) (string, string) { return "", s.ID.String() })
		if err != nil {
			return nil, err
		}
		motions = append(motions, o.Motion)
	}
	return motions, nil
}

func (d *Desk) openByID() map[roster.Hash]ledger.Standing {
	open := map[roster.Hash]ledger.Standing{}
	for _, o := range d.state.Open() {
		open[o.ID] = o
	}
	return open
}

func (d *Desk) cast(stance statement.Stance, motions ...*statement.Motion) ([]statement.Statement, error) {
	if _, err := d.me(); err != nil {
		return nil, err
	}
	return d.state.Cast(d.self, stance, motions...)
}

// seconders names the fewest people who can make a motion final.
func seconders(o ledger.Standing) string {
	if o.Keepers <= o.Wanting {
		return plural(o.Keepers, "more keeper") + " of homes"
	}
	return plural(o.Wanting, "more senior member")
}

func (d *Desk) vote(ctx context.Context, motions ...*statement.Motion) error {
	statements, err := d.cast(statement.For, motions...)
	if err != nil || len(motions) == 0 {
		return err
	}
	if err := d.publish(ctx, statements...); err != nil {
		return err
	}
	open, waiting := d.openByID(), []ledger.Standing(nil)
	for _, m := range motions {
		switch o, kept := open[m.ID()]; {
		case d.state.InForce(m.ID()):
			say(d.out, "Carried: %s.", d.state.Describe(m))
			if o.Wanting > 0 && len(motions) == 1 {
				say(d.out, "To make it final, %s must run `%s` or `keyroute settle`.", seconders(o), command(o))
			}
		case !kept && m.Kind == statement.Settle && slices.ContainsFunc(motions, func(rival *statement.Motion) bool { return d.state.InForce(rival.ID()) }):
		case !kept:
			return errors.New("your vote was not kept, since too many motions that have not passed are open: " +
				"ask a senior member to vote first, or the keepers of most homes to run `keyroute settle --drop` on those")
		default:
			say(d.out, "You voted to %s. It has %s.", d.state.Describe(m), d.progress(o))
			waiting = append(waiting, o)
		}
	}
	if len(waiting) == 1 || len(waiting) > 1 && waiting[0].Motion.Kind == statement.Settle {
		say(d.out, "Others who agree run: %s", command(waiting[0]))
	} else if len(waiting) > 1 {
		say(d.out, "Others who agree run the same command, with the same requests or IDs.")
	}
	return nil
}

// noteNamesakes tells a voter whom a newcomer could be mistaken for. Anyone may choose any name.
func (d *Desk) noteNamesakes(newcomer statement.Card) {
	for _, m := range d.state.Members() {
		if m.Key != newcomer.Key && !m.Expelled && sameName(m.Name, newcomer.Name) {
			say(d.out, "This newcomer has the same name as %s, and another key. A member who only has a new device "+
				"needs no votes: they run `keyroute recover`.", d.memberName(m.Key))
		}
	}
}
