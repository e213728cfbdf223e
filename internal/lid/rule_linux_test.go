package lid

import (
	"os"
	"os/exec"
	"os/user"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/need"
)

// askPolkit runs polkit on a bus of its own, with the rules in $1. It prints the locks that a user with no session gets.
const askPolkit = `
mount --bind "$1" /etc/polkit-1/rules.d
mount -t tmpfs none /run
mkdir /run/dbus
dbus-daemon --system --fork --nopidfile --nosyslog
/usr/lib/polkit-1/polkitd --no-debug &
until dbus-send --system --print-reply --dest=org.freedesktop.DBus / org.freedesktop.DBus.GetNameOwner \
	string:org.freedesktop.PolicyKit1 >/dev/null; do kill -0 $!; sleep 0.1; done
for user in nobody daemon; do
	for lock in handle-lid-switch block-sleep block-shutdown; do
		setpriv --reuid $user sh -c 'pkcheck --process $$ --action-id $0 >&2' org.freedesktop.login1.inhibit-$lock &&
			echo $user $lock
	done
done
true`

func TestPolkitGivesAnAbsentKeeperTheLocksAndNoMore(t *testing.T) {
	need.Programs(t, "/usr/lib/polkit-1/polkitd")
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	dir := t.TempDir()
	given := func() string {
		ask := exec.CommandContext(t.Context(), "unshare", "--mount-proc", "--pid", "--kill-child",
			"sh", "-ec", askPolkit, "sh", dir)
		var complaints strings.Builder
		ask.Env, ask.Stderr = []string{"PATH=/usr/bin:/bin"}, &complaints
		out, err := ask.Output()
		if err != nil {
			t.Fatal(err, complaints.String())
		}
		return string(out)
	}
	keeper, err := user.Lookup("nobody")
	if err != nil {
		t.Fatal(err)
	}
	if locks := given(); locks != "" {
		t.Errorf("with no rule it gives %q", locks)
	}
	if _, err := Allow(dir, keeper); err != nil {
		t.Fatal(err)
	}
	if locks := given(); locks != "nobody handle-lid-switch\nnobody block-sleep\n" {
		t.Errorf("it gives %q", locks)
	}
}
