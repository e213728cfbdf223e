package autostart

// What a page can set up. It has no administrator's rights, and its node is running already.

import (
	"context"
	"errors"
	"fmt"
	"html"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/kardianos/service"

	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/shell"
)

// DefaultName is that of a machine's only node.
const DefaultName = "keyroute"

// hasOwnManager says whether this user can have a service of their own. Without one, the node starts as they log in.
func hasOwnManager() bool {
	return unprivileged && (runtime.GOOS == "darwin" || service.Platform() == "linux-systemd")
}

// Enable has the node start by itself from the next restart on, and puts its page among the user's programs.
// The note is as for Install.
func (s Service) Enable(ctx context.Context) (note string, _ error) {
	menu, _, err := s.shortcuts()
	if err != nil {
		return "", err
	}
	switch {
	case s.IsEnabled():
	case hasOwnManager():
		s.later = true
		note, err = s.Install(ctx)
	default:
		note = "It runs once you have logged in."
		err = s.StartAtLogin()
	}
	if err != nil {
		return "", err
	}
	return note, writeShortcut(menu, "open", "--dir", s.Dir)
}

// StartAtLogin has the node start whenever its user logs in. Unlike a service, that works before it is set up.
func (s Service) StartAtLogin() error {
	_, login, err := s.shortcuts()
	if err != nil || s.IsEnabled() {
		return err
	}
	if has(login, "--dir") {
		return errors.New("another node starts with this computer already: run `keyroute service uninstall` first")
	}
	return writeShortcut(login, "open", "--no-browser", "--dir", s.Dir)
}

// IsEnabled reports whether a service of any name, or a shortcut, starts this directory's node.
func (s Service) IsEnabled() bool {
	if runtime.GOOS == "windows" && !service.Interactive() {
		return true
	}
	home, _ := os.UserHomeDir() // a system's service has none
	_, login, _ := s.shortcuts()
	inUnit := execStart([]string{"run", "--dir", s.Dir})
	inPlist := "<string>" + html.EscapeString(s.Dir) + "</string>"
	return anyHas(inUnit, home+"/.config/systemd/user/default.target.wants",
		"/etc/systemd/system/default.target.wants") ||
		anyHas(inPlist, home+"/Library/LaunchAgents", "/Library/LaunchDaemons") ||
		has(login, commandLine(runtime.GOOS, "--dir", s.Dir))
}

func anyHas(text string, folders ...string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool {
		files, _ := os.ReadDir(folder) // most are another system's
		return slices.ContainsFunc(files, func(f fs.DirEntry) bool {
			return has(filepath.Join(folder, f.Name()), text)
		})
	})
}

func has(file, text string) bool {
	content, _ := os.ReadFile(file)
	return strings.Contains(string(content), text)
}

// shortcuts are the files that put a program in the system's menu, and that start one at login.
func (s Service) shortcuts() (menu, login string, _ error) {
	home, noHome := os.UserHomeDir()
	settings, noSettings := os.UserConfigDir()
	if noHome != nil || noSettings != nil {
		return "", "", errors.Join(noHome, noSettings)
	}
	switch runtime.GOOS {
	case "darwin":
		menu = filepath.Join(home, "Applications", s.Name+".command")
		if unprivileged {
			login = filepath.Join(home, "Library/LaunchAgents", s.Name+".login.plist")
		}
	case "windows":
		programs := filepath.Join(settings, `Microsoft\Windows\Start Menu\Programs`)
		menu = filepath.Join(programs, s.Name+".cmd")
		login = filepath.Join(programs, "Startup", s.Name+".cmd")
	default:
		menu = filepath.Join(home, ".local/share/applications", s.Name+".desktop")
		login = filepath.Join(settings, "autostart", s.Name+".desktop")
	}
	return menu, login, nil
}

// removeShortcuts reports whether one of them started the node.
func (s Service) removeShortcuts() bool {
	menu, login, _ := s.shortcuts()
	_ = os.Remove(menu) // there may be none
	return os.Remove(login) == nil
}

func writeShortcut(path string, args ...string) error {
	if path == "" {
		return errors.New("as root, run `keyroute stop` and `keyroute service install`")
	}
	program, err := Installed()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return safefile.Write(path, []byte(shortcutText(runtime.GOOS, path, append([]string{program}, args...))), 0o700)
}

// loginAgent runs a command once. launchd would otherwise end the node that the command leaves running.
const loginAgent = `<?xml version="1.0" encoding="UTF-8"?>
<plist version="1.0">
<dict>
<key>Label</key><string>%s</string>
<key>ProgramArguments</key><array><string>%s</string></array>
<key>RunAtLoad</key><true/>
<key>AbandonProcessGroup</key><true/>
</dict>
</plist>
`

func shortcutText(system, path string, words []string) string {
	if label, isAgent := strings.CutSuffix(filepath.Base(path), ".plist"); isAgent {
		var escaped []string
		for _, word := range words {
			escaped = append(escaped, html.EscapeString(word))
		}
		return fmt.Sprintf(loginAgent, label, strings.Join(escaped, "</string><string>"))
	}
	form := "[Desktop Entry]\nType=Application\nName=Keyroute\nIcon=folder-remote\nExec=%s\n"
	switch system {
	case "darwin":
		form = "#!/bin/sh\nexec %s\n"
	case "windows":
		form = "@chcp 65001 >nul\r\n@%s\r\n" // that code page is UTF-8
	}
	return fmt.Sprintf(form, commandLine(system, words...))
}

// A desktop entry is unescaped twice: as a string, and then as a command.
var desktopEscapes = strings.NewReplacer(
	`\`, `\\\\`, `"`, `\\"`, "`", "\\\\`", "$", `\\$`, "%", "%%", "\n", `\n`, "\r", `\r`,
)

// commandLine quotes words for a system's shortcut.
func commandLine(system string, words ...string) string {
	var quoted []string
	for _, word := range words {
		switch system {
		case "darwin":
			word = shell.Quote(word)
		case "windows": // whose paths have no quotes
			word = `"` + strings.ReplaceAll(word, "%", "%%") + `"`
		default:
			word = `"` + desktopEscapes.Replace(word) + `"`
		}
		quoted = append(quoted, word)
	}
	return strings.Join(quoted, " ")
}
