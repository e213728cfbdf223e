package status

import (
	"context"
	"maps"
	"testing"
	"testing/synctest"

	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

// pongs is a mesh in which all but one node answer pings.
type pongs struct {
	Mesh
	dead identity.Key
}

func (p pongs) Ping(ctx context.Context, to identity.Key) (mesh.Pong, error) {
	if to == p.dead {
		<-ctx.Done()
	}
	return mesh.Pong{Key: to}, ctx.Err()
}

func TestALaptopThatDiedOnAnotherVersionIsNotTakenToRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net, hosts := rpctest.New(), manyHosts(3)
		defer net.Close()
		s := &Service{cfg: Config{Endpoint: net.Add(identity.Key{255}, nil), Mesh: pongs{dead: hosts[1].Key}}}
		for _, old := range hosts[:2] {
			s.cfg.Endpoint.Health().Speaks(old.Key, rpc.Protocol-1)
		}
		if got := s.OtherProtocols(t.Context(), hosts); !maps.Equal(got, map[identity.Key]uint8{hosts[0].Key: rpc.Protocol - 1}) {
			t.Errorf("said to run another version: %v", got)
		}
	})
}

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
