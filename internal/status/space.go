package status

import (
	"fmt"
	"slices"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// judgeSpace says whether the cooperative's disks take writes and could repair a lost home, and which home limits them.
// It is nil if there is nothing to say.
func judgeSpace(view roster.View, homes []Home, heard map[identity.Key]reply) *Answer {
	var (
		used, taking int64
		full         bool
		working      []roster.Device
	)
	for _, home := range homes {
		takes := false
		for _, l := range home.Laptops {
			refuses := heard[l.Key].Work.Full
			used, full = used+l.Used, full || refuses
			if device, _ := view.Device(l.Key); !l.Gone && l.Fault == "" && !device.Retiring {
				working, takes = append(working, device), takes || !refuses
			}
		}
		if takes {
			taking++
		}
	}
	small, offer := smallestHome(working, homes)
	limit := ""
	if weights := roster.HomeWeights(working); len(weights) >= roster.Copies && weights[0] == roster.Space(working) && 2*weights[0] < weights[1] {
		limit = fmt.Sprintf(" %s offers only %s, and the cooperative holds less than that: offer more there, or add a home.", small, size(offer))
	}
	retiring := names(homes, func(l Laptop) bool {
		device, _ := view.Device(l.Key)
		return device.Retiring
	})
	switch {
	case retiring != "" && len(roster.HomeWeights(working)) < roster.Copies:
		return &Answer{Trouble, "Fewer than three homes take blocks, so new data lacks a copy and no retirement can end. " +
			"Add a home, or run `keyroute host --no-retire` on one of: " + retiring + "."}
	case full && taking < roster.Copies && limit != "":
		return &Answer{Trouble, "The cooperative is full, so uploads are being refused." + limit}
	case full && taking < roster.Copies:
		return &Answer{Trouble, "The cooperative is full, so uploads are being refused. What is free is kept for repair. " +
			"Add laptops or homes, or delete objects: their space comes back in two to four days."}
	case limit != "":
		return &Answer{Notice, limit[1:]}
	case used/roster.Copies > roster.RepairableSpace(working) && roster.Space(working) > roster.RepairableSpace(working):
		return &Answer{Notice, fmt.Sprintf("If a large home is lost, the others have no room to replace all its copies. %s offers only %s: offer more there, or add a home.",
			small, size(offer))}
	}
	return nil
}

// smallestHome names the lightest home that counts towards the space, and says what it offers.
func smallestHome(hosts []roster.Device, homes []Home) (name string, offer int64) {
	weights := roster.HomeWeights(hosts)
	for _, home := range homes {
		var weight, offered int64
		for _, d := range hosts {
			if d.Weight > 0 && slices.ContainsFunc(home.Laptops, func(l Laptop) bool { return l.Key == d.Key }) {
				weight, offered = weight+d.Weight, offered+d.Capacity
			}
		}
		if len(weights) > 0 && weight == weights[0] {
			return home.Name + "'s home", offered
		}
	}
	return "", 0
}
