package config

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"keyroute.example/keyroute/mesh"
)

const (
	format = 1
	// File holds a node's settings.
	File = "config.json"

	// Far more than any machine has, and far from overflow.
	maxCapGB                  = 1_000_000
	maxUplinkMbit, maxCacheMB = 1_000_000_000, 1_000_000_000

	setUpAdvice = "run `keyroute join` with an invitation, or name the node's directory with --dir"
)

// Default is the settings of a node that serves no S3. Fields that a file leaves out keep these values.
func Default() Config {
	return Config{
		Format:       format,
		Listen:       ":7475",
		Punch:        true,
		PortMapping:  true,
		LANDiscovery: true,
		CacheMB:      32,
		Control:      "127.0.0.1:0",
		Timers: Timers{
			RepairWait:   Duration(48 * time.Hour), // longer than a night and a day asleep
			Reconcile:    Duration(12 * time.Hour),
			Scrub:        Duration(30 * 24 * time.Hour),
			Generation:   Duration(24 * time.Hour),
			CollectGrace: Duration(24 * time.Hour),
			UploadExpiry: Duration(7 * 24 * time.Hour),
		},
	}
}

// Load reads and checks a node's settings. The error wraps fs.ErrNotExist if dir holds no node.
func Load(dir string) (Config, error) { return load(dir, func(*Config) {}) }

// load checks the settings only after edit, which can thus mend them.
func load(dir string, edit func(*Config)) (Config, error) {
	path := filepath.Join(dir, File)
	data, err := settingsText(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return Config{}, missing(dir + " holds no Keyroute node: " + setUpAdvice)
	} else if err != nil {
		return Config{}, err
	}
	c := Default()
	if err = DecodeJSON(data, &c); err == nil {
		edit(&c)
		err = c.Validate()
	}
	if err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// IsThere reports whether dir holds settings, be they valid or not.
func IsThere(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, File))
	return err == nil
}

// IsOurs reports whether dir holds settings as Save writes them. Load also takes much that is another program's, such
// as {}.
func IsOurs(dir string) bool {
	var c Config
	data, err := os.ReadFile(filepath.Join(dir, File))
	return err == nil && DecodeJSON(data, &c) == nil && c.Format == format && c.Listen != ""
}

// Parse lays the fields of a JSON object over base, and checks the result.
func Parse(base Config, data []byte) (Config, error) {
	if err := DecodeJSON(data, &base); err != nil {
		return Config{}, err
	}
	return base, base.Validate()
}

// Save checks and writes a node's settings, creating dir if it must.
func Save(dir string, c Config) error {
	if err := c.Validate(); err != nil {
		return err
	}
	isNew := !IsThere(dir)
	if err := saveSettings(dir, encodeJSON(c)); err != nil || !isNew {
		return err
	}
	return os.WriteFile(filepath.Join(dir, SetUpFile), nil, 0o600)
}

// Validate names every setting that a node cannot run with.
func (c Config) Validate() error {
	if !slices.Contains([]string{"", SleepIdle, SleepLid, SleepNever}, c.Sleep) {
		return fmt.Errorf("sleep is %q; it must be %q, %q or %q", c.Sleep, SleepIdle, SleepLid, SleepNever)
	}
	if c.Format != format {
		return fmt.Errorf(`"format" is %d, but this Keyroute reads format %d`, c.Format, format)
	}
	var errs []error
	check := func(ok bool, field string, value any, want string) {
		if !ok {
			errs = append(errs, fmt.Errorf(`%q is "%v", but must be %s`, field, value, want))
		}
	}
	_, _, ok := splitAddress(c.Listen)
	check(ok, "listen", c.Listen, `an address and port, such as ":7475"`)
	for _, peer := range c.Peers {
		host, port, ok := splitAddress(peer)
		check(ok && host != "" && port != 0, "peers", peer, `a list of hosts and ports, such as ["192.0.2.7:7475"]`)
	}
	check(c.LastingAddress == "" || mesh.MayBeLasting(c.LastingAddress), "lasting_address", c.LastingAddress,
		`a host and port in up to 80 plain characters, such as "home.example.org:7475"`)
	check(isLoopback(c.Control), "control", c.Control,
		`on this device alone, such as "127.0.0.1:0", since whoever reaches it controls the node`)
	_, _, ok = splitAddress(c.S3)
	check(c.S3 == "" || isLoopback(c.S3) || ok && c.S3TLS, "s3", c.S3,
		`on this device alone, such as "127.0.0.1:7476", unless "s3_tls" is true, since plain S3 is not encrypted`)
	for _, name := range c.S3Names {
		check(hostOf(name) != "", "s3_names", name, `a list of hosts, with any port, such as ["nas.home.arpa:7476"]`)
	}
	check(len(c.S3Names) <= maxS3Names, "s3_names", c.S3Names, fmt.Sprint("a list of at most ", maxS3Names))
	check(c.Degree >= 0 && c.Degree <= mesh.MaxDegree, "degree", c.Degree, fmt.Sprint("from 0 to ", mesh.MaxDegree))
	check(c.MonthlyCapGB >= 0 && c.MonthlyCapGB <= maxCapGB, "monthly_cap_gb", c.MonthlyCapGB,
		fmt.Sprintf("from 0, for no cap, to %d", maxCapGB))
	check(c.UplinkMbit == 0 || c.UplinkMbit*1e6 >= mesh.LeastUplink && c.UplinkMbit <= maxUplinkMbit,
		"uplink_mbit", c.UplinkMbit,
		fmt.Sprintf("from %g to %d, or 0 for no limit", mesh.LeastUplink/1e6, maxUplinkMbit))
	check(c.SpareShare() >= 0 && !math.IsInf(c.SpareShare(), 1), "spare", c.SpareShare(), "zero or more")
	check(c.LendGB >= 0 && c.LendGB <= MaxLendGB, "lend_gb", c.LendGB, fmt.Sprint("from 0 to ", MaxLendGB))
	check(c.Timers.Generation <= Duration(365*24*time.Hour), "generation", time.Duration(c.Timers.Generation),
		"a year at most")
	check(c.Timers.Trial >= 0, "trial", time.Duration(c.Timers.Trial), "zero or more")
	check(c.Timers.Settle >= 0, "settle", time.Duration(c.Timers.Settle), "zero or more")
	check(c.CacheMB >= 0 && c.CacheMB <= maxCacheMB, "cache_mb", c.CacheMB, fmt.Sprint("from 0 to ", maxCacheMB))
	for _, timer := range []struct {
		name  string
		value Duration
	}{
		{"repair_wait", c.Timers.RepairWait}, {"reconcile", c.Timers.Reconcile}, {"scrub", c.Timers.Scrub},
		{"generation", c.Timers.Generation}, {"collect_grace", c.Timers.CollectGrace},
		{"upload_expiry", c.Timers.UploadExpiry},
	} {
		check(timer.value > 0, timer.name, time.Duration(timer.value), "longer than zero")
	}
	return errors.Join(errs...)
}

func splitAddress(address string) (host string, port uint16, ok bool) {
	host, digits, err := net.SplitHostPort(address)
	number, portErr := strconv.ParseUint(digits, 10, 16)
	return host, uint16(number), err == nil && portErr == nil
}

func isLoopback(address string) bool {
	host, _, ok := splitAddress(address)
	ip, _ := netip.ParseAddr(host)
	return ok && (host == "localhost" || ip.IsLoopback())
}

// missing is fs.ErrNotExist with advice in place of the system's words.
type missing string

func (m missing) Error() string { return string(m) }
func (missing) Unwrap() error   { return fs.ErrNotExist }
