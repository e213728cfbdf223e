package plan

// A volume's broker is the first of its hosts that is awake. Only that knows the devices which keep the volume's small
// objects on disk. A read hears of them only once hosts are busy, so an idle one loses nothing by their faults.

import (
	"time"

	"keyroute.example/keyroute/internal/block/serve"
)

// shunTime is how long a gateway passes over a lender that has sent it bad bytes.
const shunTime = 10 * time.Minute

// brokerOf takes a read whose sources are still in the order of its plan. It is nil if lenders keep no such block.
func (p *Planner) brokerOf(r *Read) *source {
	if !serve.Lendable(r.Block, r.BlockSize) {
		return nil
	}
	for _, s := range r.sources {
		if !p.way(s.peer).Asleep {
			return s
		}
	}
	return nil
}

// lent is how likely a broker is to name a lender. It is zero in a cooperative that has none.
func (p *Planner) lent() float64 { return p.loans.mean(p.now, spareMemory, 0) }

// noteLoans learns from a host's answer whether members lend. Any host's word will do to have a broker asked.
func (p *Planner) noteLoans(r *Read, s *source, o serve.Offer) {
	if o.Brokers {
		p.brokersAt = p.now
	}
	if s != r.broker || s.state != unknown {
		return
	}
	sample := 0.0
	for _, lender := range o.Lenders {
		if lender.OnDisk {
			sample = 1
		}
	}
	p.loans.add(p.now, spareMemory, sample)
}

// consult asks the broker for lenders while hosts are busy. It reports whether the read should wait for the answer, which
// costs it a round trip and leaves the hosts' lines to the reads that have no other.
func (p *Planner) consult(r *Read) (wait bool) {
	s := r.broker
	if s == nil || s.state != unknown || p.now.Sub(p.brokersAt) > spareMemory {
		return false
	}
	way := p.way(s.peer)
	if way.Doubted {
		return false
	}
	if s.calledAt.IsZero() && (r.declined || p.loaded()) {
		p.ask(r, s)
	}
	awaited := s.calls > 0 && p.now.Sub(s.calledAt) < way.Delay+lostPacket
	return awaited && p.loaded() && p.lent() > p.LentEnough
}

// SlowLoan reports whether the call was to a device that lends disk, and was given up on as late. Through a relay that
// says nothing of the device, and to pass lenders over just when the relays are full would deepen an overload.
func (c *Call) SlowLoan() bool { return c.raced && c.to.onDisk && c.to.cachedWay.Relays == 0 }
