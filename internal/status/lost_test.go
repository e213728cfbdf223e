package status

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/internal/object/usage"
	"keyroute.example/keyroute/internal/roster/rostertest"
)

func TestEveryLostObjectIsNamed(t *testing.T) {
	objects := objecttest.New(t)
	if err := objects.CreateBucket(t.Context(), "papers"); err != nil {
		t.Fatal(err)
	}
	var names []string
	for i := range maxWaiting + 5 {
		key := fmt.Sprint(i, ".txt")
		body := object.Body{Reader: strings.NewReader("x"), Size: 1}
		if _, err := objects.Put(t.Context(), "papers", key, nil, body); err != nil {
			t.Fatal(err)
		}
		names = append(names, "papers/"+key)
	}
	noLaptops := rostertest.New().Current()
	d := (&Service{cfg: Config{Objects: objects}}).checkData(t.Context(), noLaptops, Report{}, nil, Everything)
	text := fmt.Sprint(Report{Data: d}.Rows())
	for _, name := range names {
		if strings.Count(text, name) != 1 {
			t.Fatalf("%s is not named once in %s", name, text)
		}
	}
}

func TestALostOldVersionIsNamed(t *testing.T) {
	ctx, objects := t.Context(), objecttest.New(t)
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(objects.CreateBucket(ctx, "papers"))
	must(objects.SetVersioning(ctx, "papers", object.Enabled))
	old, err := objects.Put(ctx, "papers", "will", nil, object.Body{Reader: strings.NewReader("x"), Size: 1})
	must(err)
	must(objects.Delete(ctx, "papers", "will"))
	for _, depth := range []Depth{Sample, Everything} {
		d := (&Service{cfg: Config{Objects: objects}}).checkData(ctx, rostertest.New().Current(), Report{}, nil, depth)
		if d.Level != Trouble || !strings.Contains(d.Text, "papers/will (version "+old.VersionID+")") {
			t.Errorf("it says %q", d.Text)
		}
	}
}

func TestTheQuotaIsJudgedByWhatIsChargedAndNotByWhatIsListed(t *testing.T) {
	measure := func(context.Context, usage.Effort) (usage.Member, error) {
		return usage.Member{Total: usage.Use{Charged: 7}}, nil
	}
	s := &Service{cfg: Config{Objects: &library{}, Measure: measure}}
	if d := s.checkData(t.Context(), rostertest.New().Current(), Report{}, nil, Everything); d.Used != 7 {
		t.Errorf("it says that %d bytes are used", d.Used)
	}
}
