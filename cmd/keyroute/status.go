package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize/english"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/status"
)

func init() {
	register("status", "Say whether your data is safe, who is awake and what repair is doing.", &statusCmd{})
	register("doctor", "Check this device's files, S3, reachability, NAT, disk and clock.", &doctorCmd{})
	register("peers", "List this device's neighbours in the mesh.", &peersCmd{})
	register("ping", "Ask another node to answer.", &pingCmd{})
	register("trace", "Show the route to another node.", &traceCmd{})
}

// reportFlags is embedded by every command that asks the running node and prints a table.
type reportFlags struct {
	dirFlag
	JSON bool `help:"Print JSON."`
}

func (f dirFlag) dial() (*control.Client, error) {
	if _, err := config.Load(f.Dir); err != nil {
		return nil, err
	}
	return f.site().Dial()
}

// askNode calls a route of the running node.
func askNode[Request, Reply any](
	ctx context.Context, f dirFlag, route control.Route[Request, Reply], request Request,
) (reply Reply, err error) {
	client, err := f.dial()
	if err != nil {
		return reply, err
	}
	if _, err := client.Self(ctx); err != nil { // which does not wait for long if the node hangs
		return reply, err
	}
	reply, err = route.Call(ctx, client, request)
	return reply, control.BlameVersion(ctx, f.Dir, err)
}

func (f reportFlags) print(value any, rows [][]string) error {
	if !f.JSON {
		return status.Table(os.Stdout, rows...)
	}
	out := json.NewEncoder(os.Stdout)
	out.SetIndent("", "  ")
	return out.Encode(value)
}

func fetchReport(ctx context.Context, client *control.Client, depth status.Depth) (status.Report, error) {
	if _, err := client.Self(ctx); err != nil {
		return status.Report{}, err
	}
	return control.Report.Call(ctx, client, control.ReportQuery{Data: depth})
}

type statusCmd struct {
	reportFlags
	groupFlag
	// All finds a loss too small for the sample, which includes one of any 2% of the objects in 99.8% of runs. It is
	// off because its time grows with the data (journal/status-ask-on-demand.md). Use it after a loss, or before wiping
	// a laptop.
	All bool `help:"Look for every block of every object, and not for a sample."`
}

func (c *statusCmd) Run(ctx context.Context) error {
	client, err := c.dial()
	if err != nil {
		return err
	}
	depth := status.Sample
	if c.All {
		depth = status.Everything
	}
	report, err := fetchReport(ctx, client, depth)
	if err != nil {
		return err
	}
	return c.print(report, report.Rows())
}

type doctorCmd struct{ reportFlags }

func (c *doctorCmd) Run(ctx context.Context) error {
	clients := make(chan []status.Diagnosis, 1)
	go func() { clients <- status.DiagnoseAWSCLI(ctx) }()
	report, err := askNode(ctx, c.dirFlag, control.Report, control.ReportQuery{Data: status.NoData})
	findings := status.Diagnose(c.Dir, report)
	if err != nil {
		findings = []status.Diagnosis{{Check: "Node", Answer: status.Answer{Level: status.Trouble, Text: err.Error()}}}
		if errors.Is(err, control.ErrNotRunning) {
			findings = append(findings, status.DiagnoseFiles(c.Dir), status.DiagnoseDisk(c.Dir, nil))
		}
	}
	findings = append(findings, <-clients...)
	var rows [][]string
	for _, f := range findings {
		rows = append(rows, []string{f.Check, string(f.Level), f.Text})
	}
	if err := c.print(findings, rows); err != nil {
		return err
	}
	if slices.ContainsFunc(findings, func(f status.Diagnosis) bool { return f.Level == status.Trouble }) {
		return errors.New("see the lines marked trouble")
	}
	return nil
}

type peersCmd struct{ reportFlags }

func (c *peersCmd) Run(ctx context.Context) error {
	client, err := c.dial()
	if err != nil {
		return err
	}
	self, err := client.Self(ctx)
	if err != nil {
		return err
	}
	return c.print(self.Peers, self.PeerRows())
}

// probeFlags is embedded by ping and trace.
type probeFlags struct {
	reportFlags
	Target string `arg:"" help:"A device's name, an address or a key."`
}

func (f probeFlags) probe(ctx context.Context, route control.Route[string, []control.Step]) ([]control.Step, error) {
	client, err := f.dial()
	if err != nil {
		return nil, err
	}
	return route.Call(ctx, client, f.Target)
}

func stepRow(step control.Step) []string {
	return []string{cmp.Or(step.Name, "(not admitted)"), step.Key.Address().String(), status.Milliseconds(step.RTT)}
}

// pingGap is the time between pings.
const pingGap = 250 * time.Millisecond

type pingCmd struct {
	probeFlags
	Count uint `help:"How many times." short:"c" default:"4"`
}

func (c *pingCmd) Run(ctx context.Context) error {
	for i := range c.Count {
		if i > 0 {
			time.Sleep(pingGap)
		}
		steps, err := c.probe(ctx, control.Ping)
		if err != nil {
			return err
		}
		pong := steps[0]
		if err := c.print(pong,
			[][]string{append(stepRow(pong), pong.Path, english.Plural(pong.Hops, "hop", ""))}); err != nil {
			return err
		}
	}
	return nil
}

type traceCmd struct{ probeFlags }

func (c *traceCmd) Run(ctx context.Context) error {
	steps, err := c.probe(ctx, control.Trace)
	if err != nil {
		return err
	}
	var rows [][]string
	for i, step := range steps {
		rows = append(rows, append([]string{strconv.Itoa(i + 1)}, stepRow(step)...))
	}
	return c.print(steps, rows)
}
