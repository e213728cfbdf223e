package console

import (
	"context"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/api"
)

// wordsInRow ends no row of a sheet at its 24th word, where a terminal would take it for a whole phrase.
const wordsInRow = 9

// CheckPaper asks for the phrase, and says whether it is this member's.
func (d *Desk) CheckPaper(ctx context.Context, ask AskPhrase) error {
	return carryOut(ctx, d.terminal, api.CheckPaper, api.None{}, talk[api.PaperPlan, api.None]{
		phrase: ask,
		result: func(plan api.PaperPlan, _ api.Done[api.None]) {
			say(d.out, "That is the recovery phrase of %s. This device asks again in a year.", plan.Member)
		},
	})
}

// PrintSheets asks for the phrase, and prints three sheets.
func (d *Desk) PrintSheets(ctx context.Context, ask AskPhrase) error {
	return carryOut(ctx, d.terminal, api.MakeSheets, api.None{}, talk[api.PaperPlan, []api.Words]{
		phrase: ask,
		result: func(_ api.PaperPlan, done api.Done[[]api.Words]) {
			say(d.out, "Any two of these sheets open all your files, for good. One alone tells nothing.\n"+
				"Put them on paper, and keep each in another place. Type two wherever the phrase is asked for.")
			for i, sheet := range done.Result {
				say(d.out, "\nSheet %d of %d:", i+1, len(done.Result))
				for row := range slices.Chunk(strings.Fields(string(sheet)), wordsInRow) {
					say(d.out, "  %s", strings.Join(row, " "))
				}
			}
		},
	})
}
