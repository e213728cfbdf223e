package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

var (
	// ListLists gives the lists of people that the member has saved, without those who are no longer members.
	ListLists = question("/v1/lists", control.Files, admitted((*desk).listLists))
	// SaveList replaces the list of that name, or removes it if it has nobody.
	SaveList = question("/v1/lists/save", control.Files, admitted((*desk).saveList))
)

// List is some members, to share with in one step.
type List struct {
	Name    string   `json:"name"`
	Members []Person `json:"members"`
}

// ListRequest names each member by their name or key.
type ListRequest struct {
	Name    string   `json:"name"`
	Members []string `json:"members"`
}

func (d *desk) listLists(ctx context.Context, _ None) ([]List, error) {
	saved, err := control.Lists.At(ctx, d.site, None{})
	lists := []List{}
	for _, one := range saved {
		list := List{Name: one.Name, Members: []Person{}}
		for _, member := range one.Members {
			if d.state.IsMember(member) {
				list.Members = append(list.Members, d.person(member))
			}
		}
		lists = append(lists, list)
	}
	return lists, err
}

func (d *desk) saveList(ctx context.Context, q ListRequest) (None, error) {
	list := bucket.List{Name: norm.NFC.String(strings.TrimSpace(q.Name))}
	if err := statement.CheckName(list.Name); err != nil {
		return None{}, err
	}
	people, err := d.findPeople(q.Members)
	if err != nil {
		return None{}, err
	}
	list.Members = keysOf(people)
	return control.SaveList.At(ctx, d.site, list)
}

// findPeople names each once, and leaves this member out.
func (d *desk) findPeople(names []string) (people []Person, _ error) {
	me, err := d.me()
	if err != nil {
		return nil, err
	}
	if len(names) > bucket.MaxGrants {
		return nil, fmt.Errorf("a bucket can be shared with %d members by name", bucket.MaxGrants)
	}
	members := d.presentMembers()
	for _, name := range names {
		member, err := pick(members, name, "member", "keyroute members", labelMember)
		if err != nil {
			return nil, err
		}
		if member.Key != me && !slices.Contains(keysOf(people), member.Key) {
			people = append(people, d.person(member.Key))
		}
	}
	return people, nil
}

func (d *desk) findList(ctx context.Context, name string) ([]Person, error) {
	lists, err := d.listLists(ctx, None{})
	if err != nil {
		return nil, err
	}
	var names []string
	for _, list := range lists {
		if list.Name == norm.NFC.String(name) {
			return list.Members, nil
		}
		names = append(names, list.Name)
	}
	if len(names) == 0 {
		return nil, errors.New("you have saved no list. Save one on your page, when you share a bucket")
	}
	return nil, fmt.Errorf("you have no list called %q, but have %q", name, names)
}

func keysOf(people []Person) []identity.Key {
	keys := make([]identity.Key, len(people))
	for i, person := range people {
		keys[i] = person.Key
	}
	return keys
}
