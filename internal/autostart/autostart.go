// Package autostart has the system's service manager keep a node running.
package autostart

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"

	"github.com/kardianos/service"
)

// Service names a node's service. Several nodes on one machine need different names.
type Service struct {
	Name string
	Dir  string // the node's directory, as an absolute path
	S3   bool   // the node serves it

	holder bool
	later  bool // Install leaves it to the next restart to start it
}

// portHolder is a second service, under systemd, that keeps the S3 port from other users while the node is stopped.
func (s Service) portHolder() Service {
	return Service{Name: s.Name, Dir: s.Dir, holder: true, later: s.later}
}

var validName = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9_-]{0,63}$`)

// unprivileged says whether the service is the user's own. Windows has no such services.
var unprivileged = runtime.GOOS != "windows" && os.Geteuid() != 0

// unit replaces the library's, which no user's systemd would ever start (it is wanted by a target that
// only the system's has) and which quotes too little. 75 is the status of errInterrupted.
// By default systemd would stop the node if the kernel killed its restic for memory.
const unit = `[Unit]
Description=Keyroute node
StartLimitIntervalSec=0

[Service]
{{range Dependencies}}{{.}}
{{end}}SuccessExitStatus=75
RestartForceExitStatus=75 SIGHUP SIGINT SIGTERM SIGPIPE
Restart=on-failure
RestartSec=5
OOMPolicy=continue

[Install]
WantedBy=default.target
`

// plist replaces the library's, with which launchd starts a node again after any end, or after none.
const plist = `<?xml version="1.0" encoding="UTF-8"?>
<plist version="1.0">
<dict>
<key>Label</key><string>{{Name | html}}</string>
<key>ProgramArguments</key>
<array>
<string>{{Path | html}}</string>
{{range Arguments}}<string>{{. | html}}</string>
{{end}}</array>
<key>EnvironmentVariables</key>
<dict>
{{range EnvVars}}{{.}}
{{end}}</dict>
<key>RunAtLoad</key><true/>
<key>KeepAlive</key><dict><key>SuccessfulExit</key><false/></dict>
<key>StandardErrorPath</key><string>{{StandardErrorPath | html}}</string>
<key>StandardOutPath</key><string>{{StandardOutPath | html}}</string>
</dict>
</plist>
`

// execStart quotes a command for systemd, which expands % in every word and $ in all but the first.
func execStart(argv []string) string {
	words := make([]string, len(argv))
	for i, word := range argv {
		word = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`, "\r", `\r`, "%", "%%").Replace(word)
		if i > 0 {
			word = strings.ReplaceAll(word, "$", "$$")
		}
		words[i] = `"` + word + `"`
	}
	return strings.Join(words, " ")
}

func (s Service) open(p service.Interface) (service.Service, error) {
	if !validName.MatchString(s.Name) {
		return nil, errors.New("a service's name is letters, digits, hyphens and underscores, and starts with a letter")
	}
	program, err := Installed()
	if err != nil {
		return nil, err
	}
	config := &service.Config{
		Name: s.Name, DisplayName: s.Name, Description: "Keyroute node", Executable: program,
		Arguments: []string{"run", "--dir", s.Dir},
		EnvVars:   map[string]string{serviceVariable: "1"},
		Option: service.KeyValue{
			"UserService": unprivileged, "SystemdScript": unit,
			"LaunchdConfig": plist, "LogDirectory": s.Dir, // launchd
			"OnFailure": "restart", // Windows
		},
	}
	if s.holder { // no node's service can have a dot in its name
		config.Name, config.Arguments = s.Name+".port", []string{"service", "hold", "--dir", s.Dir}
	}
	if unprivileged { // a service's own PATH lacks Homebrew and the user's folders, where restic often is
		config.EnvVars["PATH"] = os.Getenv("PATH")
	}
	switch {
	case runtime.GOOS == "windows":
		config.Executable, config.UserName = s.installedProgram(), s.account()
		config.Arguments = []string{"service", "run", "--name", s.Name, "--dir", s.Dir}
	case service.Platform() == "linux-systemd":
		// A field that the template copies verbatim.
		config.Dependencies = []string{"ExecStart=" + execStart(append([]string{program}, config.Arguments...))}
		for name, value := range config.EnvVars {
			config.Dependencies = append(config.Dependencies, "Environment="+execStart([]string{name + "=" + value}))
		}
	}
	return service.New(p, config)
}

// Install registers this program to run the node from now on, and starts it. The note says what the user
// must still do, if anything.
func (s Service) Install(ctx context.Context) (note string, _ error) {
	system, err := s.open(nil)
	if err != nil {
		return "", err
	}
	if err := reachManager(ctx); err != nil {
		return "", err
	}
	if err := system.Install(); err != nil {
		advice := "if it is installed already, run `keyroute service uninstall` first"
		if runtime.GOOS == "windows" {
			advice = "this needs a terminal run as administrator"
		}
		return "", fmt.Errorf("installing the service with %s: %w; %s", service.Platform(), err, advice)
	}
	if runtime.GOOS == "windows" {
		if err := s.prepareWindows(ctx); err != nil {
			s.clearWindows(ctx)
			return "", errors.Join(err, system.Uninstall())
		}
		note = "It runs a copy of this program, so to replace that by hand, uninstall the service and install it again."
	}
	if !s.later {
		err = system.Start()
	}
	if err != nil {
		return "", fmt.Errorf("the service is installed, but did not start: %w", err)
	}
	if s.S3 && service.Platform() == "linux-systemd" {
		if _, err := s.portHolder().Install(ctx); err != nil {
			return "", fmt.Errorf("the node runs, but nothing holds its S3 port while it is stopped: %w", err)
		}
	}
	switch {
	case !unprivileged, s.holder:
	case runtime.GOOS == "darwin":
		note = "It runs while you are logged in."
	case exec.CommandContext(ctx, "loginctl", "--no-ask-password", "enable-linger").Run() != nil:
		note = "It runs while you are logged in. To have it run from boot: sudo loginctl enable-linger $USER"
	}
	return note, nil
}

// reachManager fails where the library would write a unit that it could then neither enable nor remove.
func reachManager(ctx context.Context) error {
	if !unprivileged || service.Platform() != "linux-systemd" {
		return nil
	}
	if out, err := exec.CommandContext(ctx,
		"systemctl", "--user", "show", "--property=Version").CombinedOutput(); err != nil {
		return fmt.Errorf("this user's systemd does not answer, as happens under su or sudo: log in as this user, "+
			"and run the command there (%w: %s)",
			err, bytes.TrimSpace(out))
	}
	return nil
}

// Uninstall removes the node's shortcuts, and stops and removes its service. Its directory stays.
func (s Service) Uninstall(ctx context.Context) error {
	system, err := s.open(nil)
	if err != nil {
		return err
	}
	if !s.holder && s.removeShortcuts() {
		return nil
	}
	if err := reachManager(ctx); err != nil {
		return err
	}
	_ = system.Stop() // it may not be running
	if !s.holder && service.Platform() == "linux-systemd" {
		_ = s.portHolder().Uninstall(ctx) // there may be none
	}
	if runtime.GOOS == "windows" {
		s.clearWindows(ctx)
	}
	if err := system.Uninstall(); err != nil {
		return fmt.Errorf("removing the service %s, which may not be installed: %w", s.Name, err)
	}
	return nil
}

// Run runs a node for a service manager that must be spoken to, as Windows's must.
func (s Service) Run(ctx context.Context, node func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan struct{})
	system, err := s.open(program{
		start: func() {
			// After `keyroute stop` the service stays, with no node: its account may not stop it.
			if err := node(ctx); err != nil && ctx.Err() == nil {
				fmt.Fprintln(os.Stderr, "the node ended:", err)
				os.Exit(1) // the only way to have the manager start it again
			}
			close(done)
		},
		stop: func() { cancel(); <-done },
	})
	if err != nil {
		return err
	}
	return system.Run()
}

type program struct{ start, stop func() }

func (p program) Start(service.Service) error { go p.start(); return nil }
func (p program) Stop(service.Service) error  { p.stop(); return nil }
