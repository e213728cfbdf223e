package config

import (
	"io/fs"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
)

// notPeople are folders that systems and package managers put beside people's homes.
var notPeople = []string{
	"lost+found", "linuxbrew", "shared", "deleted users", "public", "default", "default user", "all users",
	"defaultuser0", "defaultapppool",
}

// IsSharedMachine reports whether several people have accounts here. Any of them could listen on the S3 port while
// the node is stopped, so clients need TLS to know their gateway.
func IsSharedMachine() bool {
	root := "/"
	if runtime.GOOS == "windows" {
		root = os.Getenv("SystemDrive") + `\`
	}
	return len(people(os.DirFS(root))) > 1
}

// AsServed returns the settings by which S3 is served on this machine. A client that is set to plain HTTP sends its
// uploads to whoever has the port while the node is stopped. Only the client can refuse that. So where others could take
// the port, such a client never works, and its owner finds out at once.
func (c Config) AsServed() Config {
	if !c.S3TrustsAccounts && IsSharedMachine() {
		c.S3TLS, c.S3Plain = true, false
	}
	return c
}

// people lists the accounts that can log in, and the homes, since accounts may also come from a directory service.
// The administrator's account is one of those people's.
func people(system fs.FS) []string {
	const firstID, nobodyID = 1000, 65534
	var names []string
	accounts, _ := fs.ReadFile(system, "etc/passwd") // each system has only some of these
	for line := range strings.Lines(string(accounts)) {
		fields := strings.Split(strings.TrimSpace(line), ":")
		if len(fields) != 7 {
			continue
		}
		id, _ := strconv.Atoi(fields[2])
		locked := strings.HasSuffix(fields[6], "/nologin") || strings.HasSuffix(fields[6], "/false")
		if id >= firstID && id != nobodyID && !locked {
			names = append(names, strings.ToLower(fields[0]))
		}
	}
	for _, folder := range []string{"home", "Users"} {
		homes, _ := fs.ReadDir(system, folder)
		for _, home := range homes {
			name := strings.ToLower(home.Name())
			if home.IsDir() && !strings.HasPrefix(name, ".") && !slices.Contains(notPeople, name) {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
