package index

import (
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
)

// Of the cached records, so many may be large, and take so many bytes. A client reads an object of many parts once for
// each range, so without them the bytes would grow with the square of its size.
const largeRecords, largeBytes = 128, 2 * record.MaxSize

// remember caches a record that has been verified.
func (c *Client) remember(item record.Item) {
	c.records.Add(item.Key, item)
	if len(item.Body) <= wire.SmallRecord {
		return
	}
	c.large.Add(item.Key, len(item.Body))
	total := 0
	for _, size := range c.large.Values() {
		total += size
	}
	for total > largeBytes && c.large.Len() > 0 {
		_, size, _ := c.large.RemoveOldest()
		total -= size
	}
}
