// Package config reads and writes a node's directory: its settings, keys and credentials.
package config

import (
	"fmt"
	"time"
)

// Config is config.json, which people may edit.
type Config struct {
	Format       int      `json:"format"`
	Name         string   `json:"name"`
	Listen       string   `json:"listen"`             // the mesh's UDP address
	Peers        []string `json:"peers"`              // "host:port" of peers to try besides the cached ones
	Degree       int      `json:"degree"`             // standing links to keep; zero means the default
	Punch        bool     `json:"punch"`              // open direct paths
	NoSpray      bool     `json:"no_spray,omitempty"` // but none by trying many ports
	Metered      bool     `json:"metered,omitempty"`  // spare the line: relay and cache nothing for others
	PortMapping  bool     `json:"port_mapping"`       // ask the router for an open port
	LANDiscovery bool     `json:"lan_discovery"`      // look for peers on the local network
	UplinkMbit   float64  `json:"uplink_mbit"`        // most of the uplink to use; zero follows the line
	Sleep        string   `json:"sleep,omitempty"`    // when a host on mains may sleep; empty is SleepLid
	CacheMB      int      `json:"cache_mb"`
	Spare        float64  `json:"spare"`        // bytes of spare copies for each byte of data; zero for none
	ClockOffset  Duration `json:"clock_offset"` // added to a wall clock that is known to be wrong
	Control      string   `json:"control"`      // loopback address of the status page and control API
	S3           string   `json:"s3"`           // loopback address of the S3 endpoint; empty for none
	S3TLS        bool     `json:"s3_tls"`
	Timers       Timers   `json:"timers"`
}

// The values of Sleep.
const (
	SleepIdle  = "idle"  // whenever the system likes
	SleepLid   = "lid"   // when its lid closes, or its user says so
	SleepNever = "never" // only when its user says so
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
}

// Duration is a time.Duration that reads and writes as text, such as "48h".
type Duration time.Duration

// MarshalText writes the duration.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText reads a duration.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil {
		return fmt.Errorf(`%q is not a duration: write hours, minutes or seconds, such as "48h" or "90m"`, text)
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
}
