package status

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"
)

const (
	// surveyRest is how often scrapes may have every laptop asked.
	surveyRest = time.Minute
	// scrapeWait is within the 10 s for which Prometheus waits by default.
	scrapeWait = 8 * time.Second
	// scrapeSurveyWait ends a survey that waits behind a long report.
	scrapeSurveyWait = 2 * time.Minute
)

var errFirstSurvey = errors.New("the laptops are still being asked: try again in a moment")

// scrapes is what metrics are made from.
type scrapes struct {
	latest   atomic.Pointer[Report]
	underWay singleflight.Group
}

// Metrics describes the whole cooperative. If the laptops take long to answer, it gives the last survey, and leaves the
// new one for the next scrape.
func (s *Service) Metrics(ctx context.Context) (prometheus.Collector, error) {
	r := s.scrapes.latest.Load()
	if r == nil || s.wallClock().Sub(r.Time).Abs() >= surveyRest {
		select {
		case <-s.scrapes.underWay.DoChan("", func() (any, error) { return nil, s.surveyForScrape(ctx) }):
		case <-time.After(scrapeWait):
		}
		r = s.scrapes.latest.Load()
	}
	if r == nil {
		return nil, errFirstSurvey
	}
	return prometheus.CollectorFunc(r.collect), nil
}

func (s *Service) surveyForScrape(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), scrapeSurveyWait)
	defer cancel()
	r, err := s.Report(ctx, laptopsOnly)
	if err == nil {
		s.scrapes.latest.Store(&r)
	}
	return err
}

// gauges writes metrics that have the same labels.
type gauges struct {
	out    chan<- prometheus.Metric
	labels prometheus.Labels
}

func (g gauges) set(name, help string, value int64) {
	description := prometheus.NewDesc("keyroute_"+name, help, nil, g.labels)
	g.out <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value))
}

func (g gauges) flag(name, help string, on bool) {
	if on {
		g.set(name, help, 1)
	} else {
		g.set(name, help, 0)
	}
}

func (r *Report) collect(out chan<- prometheus.Metric) {
	g := gauges{out: out}
	g.set("cooperative_survey_timestamp_seconds", "When the laptops were last asked.", r.Time.Unix())
	g.set("cooperative_members", "Admitted members.", r.Store.Members)
	g.set("cooperative_homes", "Homes with a laptop.", int64(r.Awake.Homes))
	g.set("cooperative_homes_awake", "Homes in which a laptop answered.", int64(r.Awake.HomesAwake))
	g.set("cooperative_laptops", "Admitted laptops.", int64(r.Awake.Laptops))
	g.set("cooperative_laptops_awake", "Laptops that answered.", int64(r.Awake.LaptopsAwake))
	if r.Night != nil {
		g.set("cooperative_night_laptops", "Laptops that stay awake at night.", int64(r.Night.Laptops))
		g.set("cooperative_night_laptops_wanted", "How many should stay awake at night.", int64(r.Night.Wanted))
	}
	r.Store.collect(g)
	if r.Awake.LaptopsAwake > 0 {
		r.Repair.collect(g)
	}
	for _, home := range r.Homes {
		for _, l := range home.Laptops {
			// Anyone may choose any name, so only the key tells laptops apart.
			l.collect(gauges{out, prometheus.Labels{"home": home.Name, "laptop": l.Name, "key": l.Key.String()}})
		}
	}
	for _, kind := range Kinds {
		counts := map[Level]int64{Notice: 0, Trouble: 0}
		for _, need := range r.Needs.List {
			if need.Kind == kind {
				counts[need.Level]++
			}
		}
		for level, n := range counts {
			g.labels = prometheus.Labels{"kind": string(kind), "level": string(level)}
			g.set("needs", "Things that wait for this device's member to act.", n)
		}
	}
}

func (s Store) collect(g gauges) {
	g.set("cooperative_quota_bytes", "What each member may store.", s.Quota)
	g.set("cooperative_room_bytes", "Bytes of objects at which uploads are refused.", s.Room)
	if s.Known {
		g.set("cooperative_used_bytes", "Bytes of objects stored, with those kept for undo.", s.Used)
	}
	if s.DaysLeft != nil {
		left := *s.DaysLeft * int64(day/time.Second)
		g.set("cooperative_full_in_seconds", "Until uploads are refused, at the pace of the last weeks.", left)
	}
}

func (r Repair) collect(g gauges) {
	g.set("cooperative_repair_bytes", "What the laptops that answered have left to copy.", r.Bytes)
	g.set("cooperative_damaged_blocks", "Blocks that await a good copy.", r.Damaged)
	g.set("cooperative_unconfirmed_blocks", "Blocks that may lack a copy, once for each holder.", r.Unconfirmed)
	g.set("cooperative_third_copies_owed", "New blocks that await their third copy.", r.ThirdCopies)
	g.flag("cooperative_buckets_halted", "1 if some buckets cannot go on until somebody acts.", r.Halted != "")
}

func (l Laptop) collect(g gauges) {
	g.flag("laptop_awake", "1 if it answered.", l.Awake)
	g.flag("laptop_lost", "1 if the others have given it up.", l.Gone)
	g.flag("laptop_disk_failing", "1 if its disk is failing, missing or too full to work.",
		l.Fault != "" || l.Unseen != "" || l.Doubted)
	g.set("laptop_offered_bytes", "The disk that it offers.", l.Offered)
	if l.Awake {
		g.set("laptop_used_bytes", "What it holds, without spare copies.", l.Used)
	} else if !l.LastSeen.IsZero() {
		g.set("laptop_last_seen_timestamp_seconds", "About when it fell silent.", l.LastSeen.Unix())
	}
}
