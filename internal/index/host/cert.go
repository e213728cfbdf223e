package host

import (
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
)

// checkCert refuses a new record unless a majority of the seats have let its sender write it, and it says of its
// own making what they saw.
//
// This seat may have slept through the revocation of a grant or of a device, and the others would copy
// whatever it stores. So its own opinion is not enough.
//
// It leaves the write's certificate with only the pledges that are true.
func (r *request) checkCert(config seat.Config, w *write) error {
	if sender, _ := r.Roster.Current().Device(r.from); sender.Member != w.signed.Writer {
		return refusal(wire.Denied) // a revoked device still has its member's key, and must not write through another
	}
	if w.Cert.Epoch != config.Epoch {
		return refusal(wire.Stale)
	}
	if config.Strict && len(w.Cert.Pledges) == 0 && (r.part == nil || r.part.unpledged) {
		return r.checkEndorsed(*w)
	}
	place := uint8(slices.Index(config.Keys(), r.Self.Key)) //nolint:gosec // seat.MostSeats at most
	cert := r.truePledges(config, *w)
	w.Cert = cert
	if len(cert.Pledges) < config.Majority() {
		return refusal(wire.Denied)
	}
	if w.item.Key.Name.Guarded() { // it has no history
		return nil
	}
	if w.signed.Record.By != record.TagOf(r.from) {
		return refusal(wire.Rejected)
	}
	stepwise, sound := r.afterEarlier(config, *w)
	if !sound {
		return refusal(wire.Rejected)
	}
	if !cert.Attests(stepwise, cert.Age(place, r.Now())) {
		return refusal(wire.Stale) // an honest writer was only slow, and gets a new certificate
	}
	return nil
}

// checkEndorsed stands in for the pledges, whose signatures are most of what a write costs a seat. The endorsers have checked
// them, and one of those is honest. Any host would copy the record on their word. They cannot say that it is still recent, or
// that it comes from the device that it names.
func (r *request) checkEndorsed(w write) error {
	stored := w.signed.Record
	switch {
	case !w.endorsed, wire.NeedsPledges(stored.Entry.Name), stored.By != record.TagOf(r.from):
		return refusal(wire.Rejected)
	case r.Now().Sub(time.UnixMilli(stored.Taken)) > wire.Leeway:
		return refusal(wire.Stale)
	}
	return nil
}

// afterEarlier returns the record as if the last of its earlier attempts were its parent. It reports whether those attempts
// lead back to the parent that it names: a majority must have promised each while it held nothing above the one before.
// So no acknowledged write lies between them, and a thief can hide none behind a repeat.
func (r *request) afterEarlier(config seat.Config, w write) (stepwise record.Record, sound bool) {
	stepwise = w.signed.Record
	if len(w.Earlier) > wire.MaxEarlier {
		return stepwise, false
	}
	for _, attempt := range w.Earlier {
		w.item.Stamp, w.Cert = attempt.Stamp, attempt.Cert
		pledges := r.truePledges(config, w).Pledges
		if len(pledges) < config.Majority() || attempt.Stamp.Compare(stepwise.Entry.Stamp) >= 0 {
			return stepwise, false
		}
		for _, pledge := range pledges {
			if pledge.Seen.Held.Compare(stepwise.Parent) > 0 {
				return stepwise, false
			}
		}
		stepwise.Parent = attempt.Stamp
	}
	return stepwise, true
}

// truePledges returns the certificate with only the pledges that seats have signed, up to a majority.
func (r *request) truePledges(config seat.Config, w write) wire.Cert {
	if r.part != nil {
		return wire.Cert{Epoch: config.Epoch, Pledges: r.part.pledges(w.item)}
	}
	promised := wire.Promise{
		Epoch: config.Epoch, Device: r.from, Key: w.item.Key, Stamp: w.item.Stamp, Deletes: w.signed.Record.Deletes(),
		Successor: r.Index().ID,
	}
	own := r.promises.reservation(r.partition, config.Epoch, w.item.Key)
	cert := wire.Cert{Epoch: config.Epoch, Pledges: map[uint8]wire.Pledge{}}
	for i, s := range config.Seats {
		pledge, given := w.Cert.Pledges[uint8(i)]
		if !given || len(cert.Pledges) == config.Majority() {
			continue
		}
		promised.Seen = pledge.Seen
		// Signatures are most of what a write costs a seat, and it need not check one that it remembers making.
		// It also remembers a promise that missed a lock, although it has not signed that.
		remembered := s.Key == r.Self.Key && own.stamp == w.item.Stamp && own.seen == pledge.Seen && !w.item.Key.Name.IsLockable()
		if remembered && !w.item.Key.Name.Guarded() || promised.SignedBy(s.Key, pledge.Signature) {
			cert.Pledges[uint8(i)] = pledge
		}
	}
	return cert
}
