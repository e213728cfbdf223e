package presence

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"keyroute.example/keyroute/mesh/identity"
)

// outbox gathers news for one sort of neighbour. Service.mu guards it.
type outbox struct {
	unsent  table // nil unless a batch is due
	batches *rate.Limiter
	send    func(news table)
}

// queue needs s.mu.
func (s *Service) queue(o *outbox, n notice) {
	if o.unsent == nil {
		o.unsent = table{}
		time.AfterFunc(max(batchWait, o.batches.Reserve().Delay()), func() { s.flush(o) })
	}
	o.unsent.merge(n)
}

func (s *Service) flush(o *outbox) {
	s.mu.Lock()
	news := o.unsent
	o.unsent = nil
	s.mu.Unlock()
	o.send(news)
}

func (s *Service) tellHosts(news table) {
	hosts, sleepers, _ := s.neighbours()
	for _, to := range sleepers { // if it is not asleep, only it can say so
		if turn, ok := news[tagOf(to)]; ok {
			spread.Notify(s.Endpoint, to, []notice{{Host: tagOf(to), Turn: turn}})
		}
	}
	s.tell(hosts[:min(len(hosts), fanout)], news)
}

func (s *Service) tellDevices(news table) {
	_, _, devices := s.neighbours()
	s.tell(devices, news)
}

func (s *Service) tell(neighbours []identity.Key, news table) {
	for batch := range slices.Chunk(news.notices(), noticesPerPacket) {
		for _, to := range neighbours {
			spread.Notify(s.Endpoint, to, batch)
		}
	}
}
