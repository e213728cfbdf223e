package lid

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"runtime"

	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/shell"
)

// PolkitRules is where Linux keeps the administrator's rules on who may do what.
const PolkitRules = "/etc/polkit-1/rules.d"

// rule takes a user's name. logind gives these locks only to those who are logged in, and nobody is on a donated
// laptop.
const rule = `// Written by Keyroute: this user may keep the laptop awake while nobody is logged in.
polkit.addRule(function (action, subject) {
    var locks = ["org.freedesktop.login1.inhibit-handle-lid-switch", "org.freedesktop.login1.inhibit-block-sleep"];
    if (subject.user === %s && locks.indexOf(action.id) >= 0) {
        return polkit.Result.YES;
    }
});
`

// Allow writes a rule into dir that lets a user's programs keep the laptop awake, and returns its path.
func Allow(dir string, keeper *user.User) (string, error) {
	name, _ := json.Marshal(keeper.Username) // any string can be encoded
	path := filepath.Join(dir, "50-keyroute-"+keeper.Uid+".rules")
	return path, safefile.Write(path, fmt.Appendf(nil, rule, name), 0o644)
}

// AskLeave gets the system's leave to stay awake with the lid shut. It returns what the keeper must do if it cannot.
func AskLeave(ctx context.Context, program string) (advice string) {
	switch {
	case runtime.GOOS == "darwin":
		return "a Mac also needs this in Terminal: `sudo pmset -a disablesleep 1`"
	case runtime.GOOS == "windows":
		return `in the power settings of Windows, set "When I close the lid" to "Do nothing"`
	case os.Geteuid() == 0:
		return ""
	}
	return askDesktop(ctx, program)
}

// askDesktop has the desktop ask for an administrator's password, with which program calls Allow.
func askDesktop(ctx context.Context, program string) (advice string) {
	keeper, err := user.Current()
	if err == nil {
		args := []string{"--disable-internal-agent", program, "service", "allow-awake", keeper.Username}
		err = exec.CommandContext(ctx, "pkexec", args...).Run()
	}
	if err == nil {
		return ""
	}
	return "to stay awake while nobody is logged in, it needs `sudo " + shell.Quote(program) + " service allow-awake`"
}
