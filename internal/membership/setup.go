package membership

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/paste"
	"keyroute.example/keyroute/internal/phrase"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/s3"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// codeFile keeps the code that set-up printed, for whoever has closed the window.
	codeFile = "code.txt"
	// ownListen differs from a host's port, so that one machine can be both.
	ownListen = ":7474"
	ownS3     = "127.0.0.1:7476"
)

// Setup prepares a node's directory. Its methods print what to do next.
type Setup struct {
	Dir    string
	Device string // this device's name
	Listen string // empty for the default
	S3     string // empty for the default
	TLS    bool   // for S3
	Out    io.Writer
	// Private is where a new phrase is shown. It is not Out, which people save in a file and send to others.
	Private io.Writer
}

// contents is what a new directory is to hold.
type contents struct {
	config      config.Config
	device      identity.Secret
	phrase      *phrase.Phrase // nil on a donated laptop
	isNew       bool           // the phrase has not been shown yet
	cooperative roster.Hash    // zero for a founder
	code        string
	admission   *statement.Motion // by an approved invitation
}

func (s Setup) begin(p *phrase.Phrase, inv Invitation) (contents, error) {
	l := contents{config: config.Default(), device: identity.Generate(), phrase: p, cooperative: inv.Cooperative}
	l.config.Name, l.config.Peers = s.Device, inv.peers()
	if p != nil {
		l.config.Listen, l.config.S3 = ownListen, cmp.Or(s.S3, ownS3)
		l.config.S3TLS = s.TLS
	}
	l.config.Listen = cmp.Or(s.Listen, l.config.Listen)
	if err := s.checkFree(); err != nil {
		return l, err
	}
	return l, errors.Join(statement.CheckName(s.Device), l.config.Validate())
}

func (s Setup) isSetUp() bool {
	_, err := config.DeviceSecret(s.Dir)
	return !errors.Is(err, fs.ErrNotExist)
}

func (s Setup) write(l contents) error {
	if err := errors.Join(l.config.Validate(), os.MkdirAll(s.Dir, 0o700)); err != nil {
		return err
	}
	return config.EditStopped(s.Dir, func() error {
		if err := s.checkFree(); err != nil { // another command may have been quicker
			return err
		}
		return s.writeFiles(l)
	})
}

// writeFiles saves the device's key last: until then, the command can simply be run again.
func (s Setup) writeFiles(l contents) error {
	if err := s.setAside(); err != nil {
		return err
	}
	if err := config.Save(s.Dir, l.config); err != nil {
		return err
	}
	if l.phrase != nil {
		if err := s.writeOwn(l); err != nil {
			return err
		}
	} else if l.cooperative != (roster.Hash{}) {
		if err := s.startRoster(l.cooperative, nil); err != nil {
			return err
		}
	}
	if l.code != "" {
		if err := safefile.Write(filepath.Join(s.Dir, codeFile), []byte(l.code+"\n"), 0o600); err != nil {
			return err
		}
	}
	if err := config.SaveDeviceSecret(s.Dir, l.device); err != nil {
		return err
	}
	if err := node.KeepFiles(s.Dir); err != nil || !l.config.S3TLS {
		return err
	}
	_, err := s3.TLSConfig(s.Dir) // so that clients can be given the certificate before the node has run
	return err
}

func (s Setup) writeOwn(l contents) error {
	if err := config.SaveMemberSecret(s.Dir, l.phrase.Member()); err != nil {
		return err
	}
	if l.isNew {
		s.showPhrase(*l.phrase)
	}
	if err := config.SaveS3Keys(s.Dir, []config.S3Key{config.NewS3Key(defaultKey)}); err != nil || l.cooperative == (roster.Hash{}) {
		return err
	}
	if l.isNew {
		if err := safefile.Write(filepath.Join(s.Dir, node.NewcomerFile), nil, 0o600); err != nil {
			return err
		}
	}
	offer := statement.NewOffer(l.cooperative, l.device, l.phrase.Member().Key(), s.Device, 0)
	statements := []statement.Statement{statement.NewClaim(l.cooperative, l.phrase.Recovery(), offer, roster.HomeID{})}
	if l.admission != nil {
		statements = append(statements, statement.Statement{Motion: l.admission})
	}
	return s.startRoster(l.cooperative, nil, statements...)
}

func (s Setup) showPhrase(p phrase.Phrase) {
	say(s.Private, "Write this recovery phrase on paper now. It is stored nowhere and never shown again.\n"+
		"You need it to add or revoke a device, and it is the only way back to your data.\n")
	for line := range slices.Chunk(p.Words(), 6) {
		say(s.Private, "    %s", strings.Join(line, " "))
	}
	say(s.Private, "")
}

// Join makes a new member from an invitation, or gives a founding device its charter. Given an
// invitation in a directory that is set up already, it only adds the invitation's peers.
func (s Setup) Join(text, name string) error {
	code, err := findOne(text, paste.Invitation, paste.Approved, paste.Charter)
	if err != nil {
		return err
	}
	if code.Kind == paste.Charter {
		return s.acceptCharter(code)
	}
	var welcome approved
	if code.Kind == paste.Approved {
		err = code.Decode(&welcome)
	} else {
		err = code.Decode(&welcome.Invitation)
	}
	if err != nil {
		return err
	}
	inv := welcome.Invitation.tidied()
	if s.isSetUp() {
		if err := s.attach(inv.Cooperative, nil, inv.peers()); err != nil {
			return err
		}
		say(s.Out, "%s already holds a node, which keeps its keys and will try this invitation's peers when it next starts.\n"+
			"If it still waits to be admitted, its code is in %s.", s.Dir, codeFile)
		return nil
	}
	if name == "" {
		return errors.New("say what the other members know you as, with --name")
	}
	p := phrase.New()
	l, err := s.begin(&p, inv)
	if err = errors.Join(err, statement.CheckName(name)); err != nil {
		return err
	}
	request := statement.NewRequest(inv.Cooperative, p.Member(), p.Recovery().Key(), name)
	if l.isNew, l.code = true, paste.Encode(paste.Request, request); code.Kind == paste.Approved {
		l.admission = statement.NewAdmission(inv.Cooperative, request, identity.FromSeed(welcome.Seed))
	}
	if err := s.write(l); err != nil {
		return err
	}
	if l.admission != nil {
		say(s.Out, "This invitation was approved beforehand, so nobody has to vouch for you. Start `keyroute run`, "+
			"and then `keyroute settings` shows how to reach your storage.")
		return nil
	}
	say(s.Out, "Send this request to members who know you. Each runs `keyroute vouch` with it.\n\n%s\n\n"+
		"Then start `keyroute run`. It waits until enough of them (usually three) have vouched.", l.code)
	return nil
}

func (s Setup) attach(cooperative roster.Hash, charter *statement.Charter, peers []string) error {
	if _, err := config.Load(s.Dir); err != nil {
		return err
	}
	err := config.EditStopped(s.Dir, func() error { return s.startRoster(cooperative, charter) })
	if errors.Is(err, config.ErrRunning) {
		err = s.startRoster(cooperative, nil) // it has one, so this only checks whose it is
	}
	if err != nil {
		return err
	}
	_, err = config.Change(s.Dir, func(c *config.Config) {
		for _, peer := range peers {
			if !slices.Contains(c.Peers, peer) {
				c.Peers = append(c.Peers, peer)
			}
		}
	})
	return err
}

func (s Setup) startRoster(cooperative roster.Hash, charter *statement.Charter, statements ...statement.Statement) error {
	store, err := ledger.Create(s.Dir, cooperative, charter)
	if err != nil {
		return err
	}
	defer store.Close()
	if len(statements) == 0 {
		return nil
	}
	return store.Add(statements...)
}

// Recover makes this a further device of the member whose phrase it is. No other device of theirs is needed.
func (s Setup) Recover(inv Invitation, p phrase.Phrase) error {
	l, err := s.begin(&p, inv)
	if err != nil {
		return err
	}
	if err := s.write(l); err != nil {
		return err
	}
	say(s.Out, "This is now a device of member %s. Start `keyroute run`, then `keyroute settings` shows how to reach your buckets.\n"+
		"If a device of yours was lost, find it with `keyroute device list` and shut it out with `keyroute device revoke`.", p.Member().Key().Short())
	return nil
}

// Gift is what a donated laptop gives.
type Gift struct {
	Capacity   int64
	UplinkMbit float64 // zero follows the line
	Address    string  // "host:port" at which a founding laptop can be reached, if any
}

// Donate makes this directory a host in the home of the member whose invitation or founder code is
// in text. It never holds a member's secret.
func (s Setup) Donate(text string, gift Gift) error {
	code, err := findOne(text, paste.Invitation, paste.Founder)
	if err != nil {
		return err
	}
	if code.Kind == paste.Founder {
		return s.pledge(code, gift)
	}
	inv, err := ParseInvitation(text)
	if err != nil {
		return err
	}
	if inv.Member.IsZero() {
		return errors.New("that ticket is from a device that is not admitted yet: ask the keeper of this home to run `keyroute invite`")
	}
	l, err := s.begin(nil, inv)
	if err != nil {
		return err
	}
	l.config.UplinkMbit = gift.UplinkMbit
	l.code = paste.Encode(paste.Offer, statement.NewOffer(inv.Cooperative, l.device, inv.Member, s.Device, gift.Capacity))
	if err := s.write(l); err != nil {
		return err
	}
	say(s.Out, "Send this offer to the member who made the invitation. They run `keyroute device add` with it.\n\n%s\n\n"+
		"Then start `keyroute run` here.", l.code)
	return nil
}

// say prints a line for the user. If they cannot be written to, nobody is left to tell.
func say(out io.Writer, format string, args ...any) { _, _ = fmt.Fprintf(out, format+"\n", args...) }
