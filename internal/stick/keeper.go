package stick

import (
	"context"
	"errors"
	"os"
	"strings"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/safefile"
)

// The units in packaging/stick/files name these too.
const (
	account = "keyroute"
	dataDir = "/var/lib/keyroute"
	nodeDir = dataDir + "/node"
	// updatesAgreed exists while the keeper lets Debian update itself, and hasChosen once they have answered every question.
	updatesAgreed, hasChosen = dataDir + "/updates-agreed", dataDir + "/has-chosen"
)

const goBack = "Enter alone goes back."

func asNode(args ...string) []string {
	return append([]string{
		"setpriv", "--reuid", account, "--regid", account, "--clear-groups",
		"env", "HOME=" + nodeDir, "KEYROUTE_DIR=" + nodeDir, "keyroute",
	}, args...)
}

func (m Machine) has(file string) bool {
	_, err := os.Stat(m.path(file))
	return err == nil
}

// Serve is the screen of an installed laptop. It takes up where it was when the power went, and returns only errors.
// Once the laptop is claimed, its node starts without it.
func (m Machine) Serve(ctx context.Context, name string) error {
	// The laptop would otherwise seem unclaimed, and offer the system's own partition.
	if _, err := m.output(ctx, "findmnt", dataDir); err != nil {
		return errors.New("the part of the disk that holds members' files cannot be read. Start the laptop again. " +
			"If that does not help, revoke it on your own page")
	}
	if !m.has(nodeDir + "/" + config.DeviceFile) {
		if _, err := m.output(ctx, "install", "-d", "-m", "700", "-o", account, "-g", account, nodeDir); err != nil {
			return err
		}
		if err := m.getClaimed(ctx, name); err != nil {
			return err
		}
		m.Show(name + " has been claimed, and is starting.")
		if _, err := m.output(ctx, "systemctl", "start", "keyroute"); err != nil {
			return err
		}
	}
	for {
		if !m.has(hasChosen) {
			if err := m.awaitAdmission(ctx, name); err != nil {
				return err
			}
			if err := m.askChoices(ctx); err != nil {
				return err
			}
		}
		heading := name + " is set up, and starts by itself."
		if !m.has(hasChosen) {
			heading = name + " still has questions for you."
		}
		if err := m.offerMenu(ctx, heading); err != nil {
			return err
		}
	}
}

// awaitAdmission keeps the menu up, as the laptop may need another Wi-Fi. A node takes no choices until it is admitted.
func (m Machine) awaitAdmission(ctx context.Context, name string) error {
	isAdmitted := func() bool { return m.run(ctx, asNode("host")) == nil }
	return repeatUntil(ctx, isAdmitted, func(ctx context.Context) error {
		return m.offerMenu(ctx, name+" is looking for the other laptops. It then has three questions for you.")
	})
}

// askChoices applies each answer at once. Until then, each is no.
func (m Machine) askChoices(ctx context.Context) error {
	command := func(yes, no []string) func(bool) error {
		return func(agreed bool) error {
			if agreed {
				return m.run(ctx, asNode(yes...))
			}
			return m.run(ctx, asNode(no...))
		}
	}
	for _, choice := range []struct {
		question, reason string
		apply            func(agreed bool) error
	}{
		{
			"May it stay awake with its lid shut?",
			"It then serves all night while it is plugged in. Keep its vents free.",
			command([]string{"host", "--stay-awake"}, []string{"host", "--no-stay-awake"}),
		},
		{
			"May it install Debian's security updates?",
			"Debian is the system under Keyroute. The laptop then asks Debian's servers daily, and restarts if an update " +
				"needs that. Otherwise known flaws stay open, on your home's network.",
			func(agreed bool) error { return m.mark(updatesAgreed, agreed) },
		},
		{
			"May it run each release of Keyroute that the members vote for?",
			"Otherwise you must come here to agree to each.",
			command([]string{"upgrade", "follow", "--yes"}, []string{"upgrade", "follow", "--off", "--yes"}),
		},
	} {
		agreed, err := m.agrees(ctx, choice.question, choice.reason)
		if err != nil {
			return err
		}
		m.Show("One moment.")
		if failure := choice.apply(agreed); failure != nil {
			_, err = m.Ask(ctx, "That has not worked: "+failure.Error(), "Press Enter.")
			return err
		}
	}
	return m.mark(hasChosen, true)
}

func (m Machine) mark(file string, exists bool) error {
	if exists {
		return safefile.Write(m.path(file), nil, 0o644)
	}
	if err := os.RemoveAll(m.path(file)); err != nil {
		return err
	}
	return safefile.SyncDir(m.path(dataDir))
}

const menu = `    D  Check the laptop
    W  Join another Wi-Fi
    C  Choose again about sleep and updates
    U  Install the release that the members have chosen`

func (m Machine) offerMenu(ctx context.Context, heading string) error {
	line, err := m.Ask(ctx, heading, menu,
		"Type a letter, or any command that begins with keyroute, and press Enter.")
	if err != nil {
		return err
	}
	switch words := strings.Fields(line); {
	case word(line) == "d":
		return m.showCommand(ctx, "doctor")
	case word(line) == "w":
		return m.chooseWiFi(ctx, goBack)
	case word(line) == "c":
		return m.askChoices(ctx)
	case word(line) == "u":
		return m.showCommand(ctx, "upgrade", "install", "--yes")
	case len(words) > 0 && words[0] == "keyroute":
		return m.showCommand(ctx, words[1:]...)
	}
	return nil
}

func (m Machine) showCommand(ctx context.Context, args ...string) error {
	m.Show("keyroute " + strings.Join(args, " ") + " (Ctrl-C stops it)")
	printed, _ := m.start(ctx, asNode(args...)) // it prints its own errors
	defer printed.Close()
	return m.scroll(ctx, printed)
}
