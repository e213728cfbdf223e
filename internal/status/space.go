package status

import (
	"math"

	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// judgeSpace says whether the cooperative's disks take writes and could repair a lost home, and which home limits them.
// It is nil if there is nothing to say.
func judgeSpace(view roster.View, homes []Home, heard map[identity.Key]reply) *Answer {
	var (
		used, taking, takingNow int64 // a sleeper may take blocks when it wakes
		full                    bool
		working                 []roster.Device
	)
	for _, home := range homes {
		takes, takesNow := false, false
		for _, l := range home.Laptops {
			refuses := heard[l.Key].Work.Full
			used, full = used+l.Used, full || refuses
			if device, _ := view.Device(l.Key); l.works() && !device.Retiring {
				working, takes = append(working, device), takes || !refuses
				takesNow = takesNow || l.Awake && !refuses
			}
		}
		if takes {
			taking++
		}
		if takesNow {
			takingNow++
		}
	}
	weights, limit := roster.HomeWeights(view.Hosts()), ""
	if len(weights) >= roster.Copies && weights[0] == roster.Space(view.Hosts()) && 2*weights[0] < weights[1] {
		limit = " " + smallestHome(view, homes, weights[0]) + ", and the cooperative holds less than that: " +
			"offer more there, or add a home."
	}
	retiring := names(homes, func(l Laptop) bool {
		device, _ := view.Device(l.Key)
		return device.Retiring
	})
	cramped := names(homes, func(l Laptop) bool { return l.NoRoom })
	switch {
	case cramped != "" && len(roster.HomeWeights(working)) < roster.Copies:
		return &Answer{Trouble, "Fewer than three homes have a laptop that works. " +
			"Free some space on the disks of: " + cramped + "."}
	case retiring != "" && len(roster.HomeWeights(working)) < roster.Copies:
		return &Answer{Trouble, "Fewer than three homes take blocks, so new data lacks a copy and no retirement can " +
			"end. Add a home, or run `keyroute host --no-retire` on one of: " + retiring + "."}
	case len(heard) > 0 && len(roster.HomeWeights(working)) < roster.Copies:
		return &Answer{Trouble, "Fewer than three homes have a laptop that works, so new data lacks a copy. " +
			"Mend a laptop, or add a home."}
	case full && takingNow < roster.Copies-1 && taking >= roster.Copies-1:
		return &Answer{Trouble, "Too few of the laptops that are awake have room, so uploads are being refused. " +
			"Wake the others. If those are full too, add laptops or homes, or delete objects." + limit}
	case full && taking == roster.Copies-1:
		return &Answer{Trouble, "Only two homes take new blocks, so those may lack a third copy, " +
			"and uploads may soon be refused. Add a laptop or a home." + limit}
	case full && taking < roster.Copies && limit != "":
		return &Answer{Trouble, "The cooperative is full, so uploads are being refused." + limit}
	case full && taking < roster.Copies:
		return &Answer{Trouble, "The cooperative is full, so uploads are being refused. " +
			"What is free is kept for repair. Add laptops or homes, or delete objects: " +
			"their space comes back when they can no longer be undone, after 30 days. " +
			"`keyroute history forget` brings that down to four days, unless a laptop stays away."}
	case limit != "":
		return &Answer{Notice, limit[1:]}
	case outgrown(view.Hosts(), used/roster.Copies):
		return &Answer{Notice, "If a large home is lost, the others have no room to replace all its copies. " +
			smallestHome(view, homes, 1) + ": offer more there, or add a home."}
	}
	return nil
}

// noteUncollected adds the laptops that no longer erase deleted objects to what there is to say of space.
func noteUncollected(space *Answer, homes []Home, heard map[identity.Key]reply) *Answer {
	laptops := names(homes, func(l Laptop) bool { return heard[l.Key].Work.Uncollected })
	if laptops == "" {
		return space
	}
	text := "For over a week, too few homes have answered for some deleted objects to be erased from: " + laptops +
		". Keep more laptops awake together, and revoke those that are lost."
	if space != nil {
		text = space.Text + " " + text
	}
	return &Answer{Trouble, text}
}

// outgrown reports whether three large homes hold more than the small ones beside them could take over.
func outgrown(hosts []roster.Device, stored int64) bool {
	if weights := roster.HomeWeights(hosts); len(weights) == roster.Copies {
		small := layout.New(hosts).Weight() - weights[0] - weights[1] - weights[2]
		return small > 0 && stored > small
	}
	return stored > roster.RepairableSpace(hosts) && roster.Space(hosts) > roster.RepairableSpace(hosts)
}

// smallestHome says what the lightest home of at least some weight offers.
func smallestHome(view roster.View, homes []Home, least int64) (text string) {
	lightest := int64(math.MaxInt64)
	for _, home := range homes {
		var weight, offer int64
		for _, l := range home.Laptops {
			if device, _ := view.Device(l.Key); device.Weight > 0 {
				weight, offer = weight+device.Weight, offer+device.Capacity
			}
		}
		if weight >= least && weight < lightest {
			lightest, text = weight, home.Name+"'s home offers only "+size(offer)
		}
	}
	return text
}

func (l Laptop) works() bool { return !l.Gone && l.Fault == "" }
