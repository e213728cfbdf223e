package objecttest

import "keyroute.example/keyroute/internal/block"

// Blocks is the hosts' blocks, for a gateway whose index is a real one.
func (h *Hosts) Blocks() block.Blocks { return holders{h} }
