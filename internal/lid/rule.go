package lid

import (
	"encoding/json"
	"fmt"
	"os/user"
	"path/filepath"

	"keyroute.example/keyroute/internal/safefile"
)

// PolkitRules is where Linux keeps the administrator's rules on who may do what.
const PolkitRules = "/etc/polkit-1/rules.d"

// rule takes a user's name. logind gives these locks only to those who are logged in, and nobody is on a donated laptop.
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
