package status

import (
	"testing"

	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/mesh/identity"
)

func TestARemovedLaptopOnAnotherVersionIsNotTakenForOff(t *testing.T) {
	net, hosts := rpctest.New(), manyHosts(5)
	defer net.Close()
	for i := range hosts {
		hosts[i].Home, hosts[i].Capacity = rostertest.Home(i), 1<<30
	}
	source, s := rostertest.New(hosts...), &Service{cfg: Config{Endpoint: net.Add(identity.Key{255}, nil)}}
	source.Remove(hosts[0].Key, hosts[1].Key)
	s.cfg.Endpoint.Health().Speaks(hosts[0].Key, rpc.Protocol-1)
	r := Report{Repair: sumRepair(map[identity.Key]reply{hosts[2].Key: {}})}
	r.RemovedOnOtherProtocols = s.removedOnOtherProtocols(source.Current(), func(identity.Key) string { return "old" })
	r.Repair.noteUnaskable(r.RemovedOnOtherProtocols)
	says(t, r.Repair.Answer, Trouble, "Unknown. Nothing can be copied from removed laptops that run another version: old.")
	says(t, r.Versions(), Trouble, "the only copies of some data: old.")
}

// Releases before 0.4 do not say which protocol they speak.
func TestDoctorNoticesANodeThatWasNotRestarted(t *testing.T) {
	for protocol, level := range map[uint8]Level{0: Trouble, rpc.Protocol + 1: Trouble, rpc.Protocol: Good} {
		for _, f := range Diagnose(t.TempDir(), Report{Self: Self{Protocol: protocol}}) {
			if f.Check == "Versions" && f.Level != level {
				t.Errorf("a node on protocol %d: %+v", protocol, f)
			}
		}
	}
}
