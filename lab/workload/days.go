package workload

import (
	"errors"
	"slices"
	"time"
)

// eveningHour is the time of day at which a days fault begins.
const eveningHour = 21

// drawDays draws the habits of a days or gateway_days fault, and the lids that they move during it.
func (p *Plan) drawDays(e Event) (devices []int, town town, changes []LidChange) {
	f := e.Fault
	devices = p.Laptops
	if f.Do == GatewayDays {
		devices = p.Gateways
	}
	homes := make([]int, len(devices))
	for i, d := range devices {
		homes[i] = p.Devices[d].Home
	}
	habits := Habits{Tireless: f.Share, Restart: f.Restart, Unsteady: f.Unsteady}
	town, changes = habits.draw(p.Rand("days", e.Index), homes, int((f.Until-f.At)/f.Period)+2)
	return devices, town, changes
}

// dayEvents turns changes of the devices' lids into the steps of e, until its end.
func dayEvents(e Event, devices []int, changes []LidChange) (events []Event) {
	f := e.Fault
	for _, c := range changes {
		at := f.At + Seconds(max(c.Hour-eveningHour, 0)/24)*f.Period
		if at < f.Until {
			e.At, e.device, e.End, e.Restart = at.Duration(), devices[c.Laptop], c.Open, c.Restart
			events = append(events, e)
		}
	}
	return events
}

func (p *Plan) planDays(e Event) {
	devices, _, changes := p.drawDays(e)
	events := dayEvents(e, devices, changes)
	p.Events = append(p.Events, events...)
	if e.Fault.Do == GatewayDays {
		for _, step := range events {
			p.naps.note(step.device, step.At, !step.End)
		}
	}
}

// habit is the workload's days fault.
func (p *Plan) habit() (e Event, found bool) {
	i := slices.IndexFunc(p.Workload.Faults, func(f Fault) bool { return f.Do == Days })
	if i < 0 {
		return e, false
	}
	return Event{Fault: p.Workload.Faults[i], Index: i}, true
}

// Tireless lists the laptops that never sleep. There are none unless the workload has a days fault.
func (p *Plan) Tireless() []int {
	e, found := p.habit()
	if !found {
		return nil
	}
	_, town, _ := p.drawDays(e)
	tireless := slices.Clone(p.Laptops)
	for _, s := range town.sleepers {
		tireless[s.laptop] = None
	}
	return slices.DeleteFunc(tireless, func(device int) bool { return device == None })
}

// Nights returns further days of the workload's days fault, from nine in the evening, and how long they last. Every
// laptop keeps its habit, and only the chance of each night is drawn anew. A day is as long as the fault's, unless
// another length is given. The events' times count from the first evening. played is how many nights came before.
func (p *Plan) Nights(played, count int, day time.Duration) ([]Event, time.Duration, error) {
	e, found := p.habit()
	if !found {
		return nil, 0, errors.New("the workload has no days fault, so its laptops have no habits")
	}
	if count > maxDays {
		return nil, 0, errors.New("that is over 1000 nights")
	}
	_, town, _ := p.drawDays(e)
	if day > 0 {
		e.Fault.Period = Seconds(day.Seconds())
	}
	e.Fault.At, e.Fault.Until = 0, Seconds(count)*e.Fault.Period
	return dayEvents(e, p.Laptops, town.again(p.Rand("further nights", played), count)), e.Fault.Until.Duration(), nil
}

// HasDays reports whether the laptops have habits.
func (p *Plan) HasDays() bool {
	_, found := p.habit()
	return found
}
