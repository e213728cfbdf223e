package bucket

// A member can save lists of people, to share with all of them in one step. Each is a record in the catalog, so it serves
// all their devices. It gives no access by itself.

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/mesh/identity"
)

// kindList, with a list's name, names its record.
const kindList = "l"

// maxLists bounds what Lists reads.
const maxLists = 100

// ErrListsLater refuses a list while devices may be about that do not know its record.
var ErrListsLater = errors.New("lists can be saved from a week or two after the cooperative's laptops have all been upgraded")

// List is some members, under a name.
type List struct {
	Name    string         `json:"name"`
	Members []identity.Key `json:"members"`
}

// Lists returns the member's, in the order of their names.
func (set *Set) Lists(ctx context.Context) ([]List, error) {
	entries, err := set.Catalog().First(ctx, kindList, "", maxLists)
	if err != nil {
		return nil, err
	}
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name
	}
	records, err := set.Catalog().ReadAll(ctx, names...)
	if err != nil {
		return nil, err
	}
	var lists []List
	for _, record := range records {
		list := List{Name: strings.TrimPrefix(record.Summary.Name, kindList)}
		for text := range strings.FieldsSeq(record.Detail.Attributes[kindList]) {
			var member identity.Key
			if member.UnmarshalText([]byte(text)) == nil {
				list.Members = append(list.Members, member)
			}
		}
		if record.Live {
			lists = append(lists, list)
		}
	}
	return lists, nil
}

// SaveList replaces any list of the same name. One with no members is removed.
func (set *Set) SaveList(ctx context.Context, list List) error {
	name := kindList + list.Name
	switch {
	case !set.HasLevel(level.Fourth):
		return ErrListsLater
	case len(list.Members) == 0:
		return set.Catalog().Erase(ctx, name)
	case len(list.Members) > MaxGrants:
		return fmt.Errorf("a list can have %d members", MaxGrants)
	}
	saved, err := set.Catalog().First(ctx, kindList, "", maxLists)
	if err != nil {
		return err
	}
	others := 0
	for _, entry := range saved {
		if entry.Name != name {
			others++
		}
	}
	if others == maxLists {
		return fmt.Errorf("you can save %d lists. Remove one first", maxLists)
	}
	var members strings.Builder
	for _, member := range list.Members {
		members.WriteString(member.String() + " ")
	}
	detail := format.Detail{Attributes: format.Attributes{kindList: members.String()}}
	return set.Catalog().Store(ctx, name, format.Content{Detail: detail})
}
