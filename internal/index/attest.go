package index

import (
	"context"
	"maps"
	"slices"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/index/wire"
)

// attested is the fingerprint that a majority of the seats give for the entry of each name, where they agree.
//
// An entry comes from one seat, without its signature. Its seal proves little, as readers have the keys too. Nor does
// the digest that it adds up to, since one who chooses many entries can meet any sum.
type attested map[Name]snapshot.Hash

// has reports whether the entry is on a majority.
func (a attested) has(entry Entry) bool { return a[entry.Name] == snapshot.Fingerprint(entry) }

func (c *Client) attest(ctx context.Context, d *Delta, all []Name) (attested, error) {
	agreed, bucket := attested{}, d.Bucket
	for names := range slices.Chunk(all, snapshot.MaxChanges) {
		result, err := quorum.Round[wire.EntriesRequest, []snapshot.Hash]{
			Method: wire.Fingerprints, Partition: bucket.Partition(), Body: wire.EntriesRequest{Bucket: bucket, Names: names},
			Yields: d.Large() && !d.hurried,
			Enough: unlessStraggling(func(answers []quorum.Answer[[]snapshot.Hash], majority int) bool {
				return len(tally(names, answers, majority)) == len(names)
			}),
		}.Run(ctx, c.directory)
		if err != nil {
			return nil, err
		}
		maps.Copy(agreed, tally(names, result.Answers, result.Config.Majority()))
	}
	return agreed, nil
}

func tally(names []Name, answers []quorum.Answer[[]snapshot.Hash], majority int) attested {
	agreed, votes := attested{}, map[snapshot.Hash]int{}
	for i, name := range names {
		clear(votes)
		for _, a := range answers {
			if len(a.Body) != len(names) {
				continue
			}
			if votes[a.Body[i]]++; votes[a.Body[i]] >= majority {
				agreed[name] = a.Body[i]
			}
		}
	}
	return agreed
}

// shownByMost returns the entries that a seat has sent with its changes, if a majority would have sent the same.
func shownByMost(result quorum.Result[wire.SinceReply]) map[Name]Entry {
	votes := map[snapshot.Hash]int{}
	for _, a := range result.Answers {
		votes[a.Body.Shown]++
	}
	shown := map[Name]Entry{}
	for _, a := range result.Answers {
		if votes[wire.HashEntries(a.Body.Entries)] < result.Config.Majority() {
			continue
		}
		for _, entry := range a.Body.Entries {
			shown[entry.Name] = entry
		}
	}
	return shown
}
