package status

import (
	"context"
	"encoding/binary"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/mesh/identity"
)

func manyHosts(n int) []roster.Device {
	hosts := make([]roster.Device, n)
	for i := range hosts {
		binary.BigEndian.PutUint32(hosts[i].Key[:], uint32(i+1))
	}
	return hosts
}

// Nine hosts in ten sleep, and the last one misses its first call.
func TestASurveyAtNightHearsEveryHostThatIsAwake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := rpctest.New()
		defer net.Close()
		net.SetDelay(100 * time.Millisecond)
		s := &Service{cfg: Config{Endpoint: net.Add(identity.Key{255}, nil), Now: time.Now}}
		hosts := manyHosts(600)
		for i, host := range hosts {
			lost := i == len(hosts)-1
			vitalsMethod.Handle(net.Add(host.Key, nil), func(ctx context.Context, _ identity.Key, _ struct{}) (vitals, error) {
				if lost {
					lost = false
					<-ctx.Done()
				}
				return vitals{}, nil
			})
			if i%10 != 9 {
				net.Pause(host.Key)
				s.cfg.Endpoint.Health().Hint(host.Key, true)
			}
		}
		began := time.Now()
		if heard, _ := s.survey(t.Context(), hosts); len(heard) != 60 {
			t.Errorf("heard %d of the 60 that are awake", len(heard))
		}
		if took := time.Since(began); took > 2*vitalsWait {
			t.Errorf("it took %v on the simulated clock", took)
		}
	})
}

func TestASickHostIsNamedThoughItDoesNotAnswer(t *testing.T) {
	hosts := manyHosts(5)
	view, sick := rostertest.New(hosts...).Current(), hosts[0].Key
	for _, c := range []struct {
		witnesses    int
		awake, named bool
	}{{witnesses: 2}, {witnesses: 3, named: true}, {witnesses: 4, awake: true}} {
		heard := map[identity.Key]reply{}
		for i, host := range hosts[1:] {
			if heard[host.Key] = (reply{}); i < c.witnesses {
				heard[host.Key] = reply{vitals: vitals{Work: Work{Resigned: Tags([]identity.Key{sick, sick})}}}
			}
		}
		laptop := Laptop{Key: sick, Awake: c.awake}
		if judge([]*Laptop{&laptop}, view, heard); (laptop.Fault != "") != c.named {
			t.Errorf("%+v: the fault is %q", c, laptop.Fault)
		}
	}
}

func TestADeviceThatLaptopsAnswerIsNotSaidToBeCutOff(t *testing.T) {
	homes := slices.Repeat([]Home{{Laptops: []Laptop{{Awake: true}}}}, 3)
	says(t, countAwake(Self{Admitted: true}, homes, 0).Answer, Good, "3 of 3 laptops")
}

func TestOneHomeOfFourIsNotToldThatTwoWouldDo(t *testing.T) {
	homes := append(slices.Repeat([]Home{{Laptops: []Laptop{{}}}}, 3), Home{Laptops: []Laptop{{Awake: true}}})
	self := Self{Admitted: true}
	self.Mesh.Routed = true
	says(t, countAwake(self, homes, 0).Answer, Trouble, "until more homes are awake")
}
