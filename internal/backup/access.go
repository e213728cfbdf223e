package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os/user"
	"runtime"
	"strings"
	"syscall"
)

// The rights that the node may need on a folder, as icacls names them.
const reads, writes = "RX", "M"

// serviceAccount is the node's account if it runs as a service of Windows, and otherwise empty.
func serviceAccount() string {
	self, err := user.Current()
	if err != nil || runtime.GOOS != "windows" || !strings.HasPrefix(strings.ToUpper(self.Username), `NT SERVICE\`) {
		return ""
	}
	return self.Username
}

// accessAdvice follows an error, if the system keeps the node from a folder that its owner can open.
func accessAdvice(err error, folder, rights string) string {
	return adviceOn(runtime.GOOS, serviceAccount(), err, folder, rights)
}

func adviceOn(system, account string, err error, folder, rights string) string {
	switch {
	case system == "darwin" && errors.Is(err, syscall.EPERM): // a file's own mode gives EACCES
		return ". macOS guards it: allow keyroute in System Settings, under Privacy & Security, Full Disk Access, " +
			"and restart the node"
	case account != "" && errors.Is(err, fs.ErrPermission):
		return fmt.Sprintf(". The service has an account of its own. To let that in, run in PowerShell: "+
			"icacls %s /grant %s", forPowerShell(folder), forPowerShell(account+":(OI)(CI)"+rights))
	}
	return ""
}

// forPowerShell quotes a word. PowerShell takes curly quotes for straight ones.
func forPowerShell(word string) string {
	doubled := strings.NewReplacer("'", "''", "‘", "‘‘", "’", "’’", "‚", "‚‚", "‛", "‛‛")
	return "'" + doubled.Replace(word) + "'"
}
