package node

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/status"
	"keyroute.example/keyroute/internal/traffic"
	"keyroute.example/keyroute/internal/wake"
)

const (
	fillingsFile = "fillings.json"
	trafficFile  = "traffic.json"
	outlookEvery = time.Minute
)

func (n *Node) openTraffic() error {
	n.monthlyCap.Store(n.Config.MonthlyCap())
	n.traffic = traffic.Open(traffic.Config{
		Path: filepath.Join(n.Dir, trafficFile), Endpoint: n.RPC, Roster: n.Roster, Asleep: n.Presence.Asleep,
		Sent: n.Mesh.Pacer().Sent, Cap: n.monthlyCap.Load, Now: n.Now,
	})
	return nil
}

// keepOutlook notes how fast a laptop fills, its cap, and whether it is set to stay awake. That takes its disk, and so is done
// apart from the calls that ask, which a stalled disk must not hold up.
func (n *Node) keepOutlook(ctx context.Context) error {
	path := filepath.Join(n.Dir, fillingsFile)
	var fillings status.Fillings
	data, _ := os.ReadFile(path)
	if json.Unmarshal(data, &fillings) != nil {
		fillings = nil
	}
	settings := n.Config
	for wait := time.Duration(0); wake.After(ctx, wait); wait = outlookEvery {
		h := n.Host()
		if h == nil || h.Store.Health().Fault() != nil {
			continue
		}
		settings = n.settingsOr(settings)
		n.monthlyCap.Store(settings.MonthlyCap())
		n.habits.Promise(settings.Sleep == config.SleepNever)
		now := status.Filling{Time: n.Now().Round(0), Bytes: h.Store.Usage().Bytes}
		next := fillings.With(now)
		n.growth.Store(next.Growth(now))
		if !slices.Equal(next, fillings) {
			data, _ = json.Marshal(next)
			_ = safefile.Write(path, data, 0o600) // the forecast then rests on fewer days
		}
		fillings = next
	}
	return nil
}
