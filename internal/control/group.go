package control

import (
	"net/http"
	"slices"
	"strings"

	"keyroute.example/keyroute/mesh/identity"
)

// groupHeader has the key of a group that the member manages. A route about buckets then works on the group's, and not on the
// member's own. Other routes take no notice of it.
const groupHeader = "Keyroute-Group"

// aboutBuckets are the starts of those routes' paths. Saved lists of people stay the member's.
var aboutBuckets = []string{
	"/v1/files/", storeFromDiskPath, "/v1/usage", "/v1/status", "/v1/locate", "/v1/history", "/v1/undo", "/v1/changes",
	"/v1/share", "/v1/unshare", "/v1/access", "/v1/guests/", "/v1/roster/spread-revocations",
	"/v1/bucket/share", "/v1/bucket/unshare", "/v1/bucket/grants", "/v1/bucket/unconfirmed", "/v1/bucket/confirm",
	"/v1/rescue",
}

// For is the same site, acting for a group. With the zero key it stays as it is.
func (site Site) For(group identity.Key) (_ Site, err error) {
	if group.IsZero() {
		return site, nil
	}
	site.Group = group
	if site.Node != nil {
		site.Node, err = site.Node.Group(group)
	}
	return site, err
}

// Dial finds the site's running node.
func (site Site) Dial() (*Client, error) {
	c, err := Dial(site.Dir)
	if err == nil {
		c.Group = site.Group
	}
	return c, err
}

// forRequest is the site at which a request is to be answered.
func (site Site) forRequest(r *http.Request) (Site, error) {
	isAboutBuckets := slices.ContainsFunc(aboutBuckets, func(start string) bool { return strings.HasPrefix(r.URL.Path, start) })
	isVote := strings.HasPrefix(r.URL.Path, "/v1/rescue/successor") // which only a member has
	if r.Header.Get(groupHeader) == "" || !isAboutBuckets || isVote {
		return site, nil
	}
	group, err := identity.ParseKey(r.Header.Get(groupHeader))
	if err != nil {
		return site, &Error{Status: http.StatusBadRequest, Message: err.Error()}
	}
	return site.For(group)
}
