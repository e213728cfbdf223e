package index

import "keyroute.example/keyroute/internal/index/record"

// RememberRescues has the client keep in a file the rescues that it has seen, so that it never goes back to seats which they
// gave up. It must come before any request.
func (c *Client) RememberRescues(path string) { c.directory.RememberRescues(path) }

// Rescued implements Index.
func (c *Client) Rescued() (partitions []uint16) {
	view := c.roster.Current()
	for p := range uint16(record.Partitions) {
		if view.LastRescue(p) > 0 {
			partitions = append(partitions, p)
		}
	}
	return partitions
}

// LastRescue implements Index.
func (c *Client) LastRescue(partition uint16) uint64 { return c.roster.Current().LastRescue(partition) }
