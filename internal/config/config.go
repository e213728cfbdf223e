// Package config reads and writes a node's directory: its settings, keys and credentials.
package config

import (
	"encoding/json"
	"keyroute.example/keyroute/mesh/identity"
	"reflect"
	"strconv"
	"time"
)

// Config is config.json, which people may edit.
type Config struct {
	Format int      `json:"format"`
	Name   string   `json:"name"`
	Listen string   `json:"listen"` // the mesh's UDP address
	Peers  []string `json:"peers"`  // "host:port" of peers to try besides the cached ones
	Degree int      `json:"degree"` // standing links to keep; zero means the default
	Punch  bool     `json:"punch"`  // open direct paths
	// LastingAddress is a "host:port" that always leads to this laptop. All devices remember it, and so find each other
	// again after every home's address has changed (journal/bug-open-host-renumbered.md). It is empty because few homes
	// have one. Set it on a laptop with a forwarded port and a fixed address or a dynamic DNS name.
	LastingAddress string `json:"lasting_address,omitempty"`
	// NoSpray opens no direct path by trying many ports. That spares each home about 54 packets a second among hard
	// NATs, and 2% of the processor time at evening peak. It is off because such homes then need relays. Turn it on if
	// a firewall takes the tries for a scan. See journal/mesh-earlier-figures.md and journal/mesh-hard-nats.md.
	NoSpray bool `json:"no_spray,omitempty"`
	// Metered relays, caches and lends nothing for others. The bytes that this saves were not measured. It is off
	// because others' calls go through such relays (journal/mesh-doors.md). Turn it on if the line has a data cap.
	Metered      bool `json:"metered,omitempty"`
	PortMapping  bool `json:"port_mapping"`  // ask the router for an open port
	LANDiscovery bool `json:"lan_discovery"` // look for peers on the local network
	// UplinkMbit is the most of the uplink to use, which leaves the rest to the household; that gain was not measured.
	// It is zero, for no limit, because the pacer follows the line and gives way by itself
	// (journal/transport-pacer.md). Set it if the household notices the node all the same.
	UplinkMbit float64 `json:"uplink_mbit"`
	// MonthlyCapGB is what a laptop's home may send in a month before it leaves copying to the others. It is zero, for
	// none, because they then send more (journal/repair-by-risk.md). Set it if the line has a data cap.
	MonthlyCapGB float64 `json:"monthly_cap_gb,omitempty"`
	Sleep        string  `json:"sleep,omitempty"` // when a host on mains may sleep; empty is SleepLid
	// NeverRestored does nothing. It is read so that a file of release 0.6 still loads, and the node then says so.
	NeverRestored bool `json:"never_restored,omitempty"`
	CacheMB       int  `json:"cache_mb"`
	// Spare is the bytes of spare copies for each byte of data, and zero for neither those nor rows. If it is not set, it is
	// DefaultSpare, and an empty disk takes more while its cooperative is young.
	Spare *float64 `json:"spare,omitempty"`
	// LendGB is the disk that a member's own device lends for spare copies. In a model, 340 add half to the
	// cold reads that 600 laptops can serve (journal/lending.md). It is zero because the disk and the line are the
	// member's. Set it on a computer that is mostly on, on mains, and on a line with no data cap.
	LendGB float64 `json:"lend_gb,omitempty"`
	// ClockOffset is added to the wall clock, which puts right the dates of links and the times that are typed. It is
	// zero because most clocks are right, and no order of writes rests on one (journal/versions-reservations.md). Set
	// it if the system's cannot be corrected.
	ClockOffset Duration `json:"clock_offset"`
	Control     string   `json:"control"` // loopback address of the page and control API
	S3          string   `json:"s3"`      // loopback address of the S3 endpoint; empty for none
	// S3TLS serves S3 over HTTPS, so that nobody can listen in, or pose as the node while it is stopped. Set-up turns it
	// on, and an address other than loopback needs it. It is off in a file that does not name it, as the clients of such a
	// node have no certificate (journal/bug-port-taken.md).
	S3TLS bool `json:"s3_tls"`
	// S3Plain also takes plain HTTP on that port, from this device alone, for clients that cannot be given the certificate.
	// It is off because those clients cannot tell the node from another user's program. Set-up turns it on unless others
	// use this device (journal/bug-port-taken.md).
	S3Plain bool `json:"s3_plain,omitempty"`
	// S3TrustsAccounts lets plain HTTP go on where several people have accounts, for clients that cannot do without. It is
	// off because any of those people could read what such a client sends while the node is stopped. Turn it on only if
	// you trust them all (journal/bug-port-taken.md).
	S3TrustsAccounts bool `json:"s3_trusts_accounts,omitempty"`
	// S3Names are what clients on other machines, or behind a proxy, have after "https://" in their endpoint.
	S3Names []string `json:"s3_names,omitempty"`
	// NoDesktopNotices keeps notices off the screen. It is off because nothing else tells a member with no terminal
	// that their laptop has died (journal/space-and-notices.md). Turn it on where somebody else uses the desktop.
	NoDesktopNotices bool     `json:"no_desktop_notices,omitempty"`
	NoticeCommand    []string `json:"notice_command,omitempty"` // a program and its arguments, run for each notice
	Timers           Timers   `json:"timers"`
}

// MonthlyCap is MonthlyCapGB in bytes.
func (c Config) MonthlyCap() int64 { return int64(c.MonthlyCapGB * 1e9) }

// The values of Sleep.
const (
	SleepIdle = "idle" // whenever the system likes
	SleepLid  = "lid"  // when its lid closes, or its user says so
	// SleepNever sleeps only when its user says so. With one such laptop in twenty, the simulated index lost no hour
	// of the day, and with none eight (journal/hosting-staying-awake.md). It is not the default because a laptop would
	// run on in a bag. Choose it for a laptop that stays on a shelf.
	SleepNever = "never"
)

// Timers are the slow timers. All count time that the node spends awake.
type Timers struct {
	RepairWait   Duration `json:"repair_wait"`     // silence after which a host counts as gone
	Reconcile    Duration `json:"reconcile"`       // between comparisons of a volume's holders
	Scrub        Duration `json:"scrub"`           // to read a whole disk once
	Generation   Duration `json:"generation"`      // between collections of garbage
	CollectGrace Duration `json:"collect_grace"`   // between finding garbage and deleting it
	UploadExpiry Duration `json:"upload_expiry"`   // after which an unfinished multipart upload is aborted
	Settle       Duration `json:"settle,omitzero"` // that a laptop runs between weekly settlements; zero is a week
	// Trial is how long a new program must work before it is kept; zero is three minutes.
	Trial Duration `json:"trial,omitzero"`
}

// Duration is a time.Duration that reads and writes as text, such as "48h".
type Duration time.Duration

// MarshalText writes the duration.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText reads a duration.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil {
		// The decoder adds the field's name to this kind of error, but not its place.
		return &json.UnmarshalTypeError{Value: strconv.Quote(string(text)), Type: reflect.TypeFor[Duration]()}
	}
	*d = Duration(parsed)
	return nil
}

// S3Key is one set of S3 credentials.
type S3Key struct {
	ID       string `json:"id"`
	Secret   string `json:"secret"`
	Label    string `json:"label,omitempty"`
	Bucket   string `json:"bucket,omitempty"` // if set, the only bucket that it opens
	ReadOnly bool   `json:"read_only,omitempty"`
	// Group, if set, is the group whose buckets it opens in place of the member's own.
	Group identity.Key `json:"group,omitzero"`
}

// NeverRestoredIsGone is what a keeper is told whose file still has that setting.
const NeverRestoredIsGone = `The setting "never_restored" no longer does anything, so delete it from config.json. After a reboot, ` +
	"two laptops of three now always wait for the third."

// DefaultSpare is about what disks have left when three copies fill three quarters of them.
const DefaultSpare = 0.75

// SpareShare is Spare, or its default.
func (c Config) SpareShare() float64 {
	if c.Spare == nil {
		return DefaultSpare
	}
	return *c.Spare
}
