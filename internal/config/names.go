package config

import (
	"net/netip"
	"net/url"
	"regexp"
)

// maxS3Names bounds what a wrong signature costs, as it is tried with each name.
const maxS3Names = 16

var hostAndPort = regexp.MustCompile(`^([\w.-]+|\[[0-9A-Fa-f:.]+\])(:\d{1,5})?$`)

// hostOf is the host in one of S3Names, or empty if that is no host with an optional port.
func hostOf(name string) string {
	if !hostAndPort.MatchString(name) {
		return ""
	}
	return (&url.URL{Host: name}).Hostname()
}

// S3Hosts are the names and addresses by which clients reach the gateway, and which its certificate must have.
func (c Config) S3Hosts() []string {
	var hosts []string
	listening := hostOf(c.S3)
	address, _ := netip.ParseAddr(listening) // it may be a name
	if listening != "" && !address.IsUnspecified() {
		hosts = append(hosts, listening)
	}
	for _, name := range c.S3Names {
		hosts = append(hosts, hostOf(name))
	}
	return hosts
}
