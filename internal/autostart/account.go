package autostart

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"keyroute.example/keyroute/internal/safefile"
)

// Windows runs a service with every privilege unless it is given an account, from wherever the program lies,
// behind a firewall that admits nothing unasked. A node reads strangers' packets, so it gets an account of its
// own that opens only its directory, a copy of the program that only administrators can change, and a rule.

// account is a virtual account, which Windows makes with the service and which has no password.
func (s Service) account() string { return `NT SERVICE\` + s.Name }

func (s Service) installedProgram() string {
	return filepath.Join(os.Getenv("ProgramFiles"), "Keyroute", s.Name+".exe")
}

// grants are the commands that follow the service's registration. The rule names the service, as an upgrade runs a
// program from another path.
func (s Service) grants() [][]string {
	return [][]string{
		{"icacls", s.Dir, "/grant", s.account() + ":(OI)(CI)M", "/Q"},
		{
			"netsh", "advfirewall", "firewall", "add", "rule", "name=" + s.Name, "dir=in", "action=allow",
			"protocol=UDP", "service=" + s.Name,
		},
	}
}

// revocations undo the grants. They come before the service is removed, as its account goes with it.
func (s Service) revocations() [][]string {
	return [][]string{
		{"icacls", s.Dir, "/remove", s.account(), "/Q"},
		{"netsh", "advfirewall", "firewall", "delete", "rule", "name=" + s.Name},
	}
}

// prepareWindows makes a registered service able to start.
func (s Service) prepareWindows(ctx context.Context) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	program, err := os.ReadFile(self)
	if err != nil {
		return err
	}
	if target := s.installedProgram(); target != self {
		if err := os.MkdirAll(filepath.Dir(target), 0o755); err != nil {
			return err
		}
		if err := safefile.Write(target, program, 0o755); err != nil {
			return err
		}
	}
	for _, argv := range s.grants() {
		if out, err := exec.CommandContext(ctx, argv[0], argv[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w: %s", argv[0], err, bytes.TrimSpace(out))
		}
	}
	return nil
}

// clearWindows ignores failures: an installation that was cut short has only some of these.
func (s Service) clearWindows(ctx context.Context) {
	for _, argv := range s.revocations() {
		_ = exec.CommandContext(ctx, argv[0], argv[1:]...).Run()
	}
	_ = safefile.Remove(s.installedProgram())
}
