package api

import (
	"context"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/phrase"
)

var (
	// CheckPaper succeeds if it is given the member's phrase, or two of their sheets. This device then asks again in a year.
	CheckPaper = action("/v1/phrase/check", control.Everything, admitted((*desk).planPaper), (*desk).checkPaper)
	// MakeSheets splits the member's phrase into three sheets, of which any two stand for it. Nothing keeps them.
	MakeSheets = action("/v1/phrase/sheets", control.Everything, admitted((*desk).planPaper), (*desk).makeSheets)
)

// PaperPlan says whose phrase is wanted.
type PaperPlan struct {
	Member Person `json:"member"`
}

func (PaperPlan) needs() Needs { return OwnPhrase }

func (d *desk) planPaper(context.Context, None) (PaperPlan, error) {
	me, err := d.me()
	return PaperPlan{Member: d.person(me)}, err
}

func (d *desk) checkPaper(context.Context, PaperPlan) (None, error) {
	return None{}, phrase.NoteChecked(d.site.Dir, time.Now())
}

func (d *desk) makeSheets(ctx context.Context, plan PaperPlan) (sheets []Words, _ error) {
	for _, words := range d.phrase.SplitIntoSheets() {
		sheets = append(sheets, Words(strings.Join(words, " ")))
	}
	_, err := d.checkPaper(ctx, plan)
	return sheets, err
}
