package status

import (
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster/ledger"
)

// noteLevels takes the levels from the roster, since a laptop that is too old does not answer.
func (r *Report) noteLevels(state *ledger.State) {
	r.Level, r.ComingLevel = state.Level(), state.ComingLevel()
	for _, home := range r.Homes {
		for i := range home.Laptops {
			home.Laptops[i].Supports = state.Announcement(home.Laptops[i].Key).Program.Supports
			home.Laptops[i].Unannounced = !state.IsProgramKnown(home.Laptops[i].Key)
		}
	}
}

// levels says who must upgrade, among nodes that speak one protocol.
func (r Report) levels() Answer {
	tooOld := names(r.Homes, func(l Laptop) bool { return l.Supports < r.Level && !l.Unannounced })
	if tooOld != "" {
		return Answer{Trouble,
			"These laptops run a Keyroute that is too old for the cooperative, and count as asleep: " +
				tooOld + ". Upgrade them. Nothing is lost meanwhile."}
	}
	if level.Supported < r.Level {
		return Answer{Trouble, "The cooperative uses a newer Keyroute than this device, so the laptops refuse it. " +
			"Run `keyroute upgrade install`, or install a newer one by hand. Nothing is lost meanwhile."}
	}
	if r.ComingLevel > r.Level {
		text := "The cooperative moves to a newer Keyroute's level within a week. That is final, " +
			"so take no laptop back to an earlier release. From then on, members' devices need it too."
		if late := names(r.Homes, func(l Laptop) bool { return l.Supports < r.ComingLevel }); late != "" {
			text += " These must run the newer one by then: " + late + "."
		}
		return Answer{Notice, text}
	}
	newest := r.Level
	for _, home := range r.Homes {
		for _, laptop := range home.Laptops {
			newest = max(newest, laptop.Supports)
		}
	}
	behind := names(r.Homes, func(l Laptop) bool { return l.Supports < newest && !l.Unannounced })
	if behind != "" {
		return Answer{Notice, "Some laptops run a newer Keyroute. Its new features wait for these to be upgraded: " +
			behind + "."}
	}
	unknown := names(r.Homes, func(l Laptop) bool { return l.Supports < newest })
	if unknown != "" {
		return Answer{Notice, "These laptops have not said which Keyroute they run: " + unknown +
			". Start them. If they stay on this list, upgrade them."}
	}
	return Answer{Good, "Every laptop that answered works with this device's Keyroute."}
}
