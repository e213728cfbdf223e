package gateway

// OpenGroup makes the gateway with which this device acts for a group. cfg has the group's keys, and its delegate's. It has no
// port, backups or loans of its own, and shares this one's queue and cache.
func (g *Gateway) OpenGroup(cfg Config) *Gateway {
	group := &Gateway{URL: g.URL, IsIdle: g.IsIdle, queue: g.queue, reader: g.reader, nodeDir: g.nodeDir, keys: g.keys}
	group.Blocks = blocksOver(cfg, g.reader, blockEvents(cfg))
	group.openStore(cfg, cfg.Member.Key())
	return group
}
