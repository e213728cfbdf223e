package demo

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/provision"
	"keyroute.example/keyroute/internal/safefile"
)

const (
	lockFile  = "demo.lock"
	shapeFile = "demo.json"
	nodesDir  = "nodes"

	// degree is small and punching is off, so that most traffic crosses several hops.
	degree = 3
	// capacityGB is what each laptop offers. It is a limit, and takes no space.
	capacityGB = 100
	// maxNodes keeps a slip of the finger from filling the machine with processes.
	maxNodes = 200
)

// Shape is the size of a demo.
type Shape struct {
	Homes    int `json:"homes"`
	Laptops  int `json:"laptops_per_home"`
	Gateways int `json:"gateways"`
}

var defaultShape = Shape{Homes: 7, Laptops: 2, Gateways: 1}

func (s Shape) or(other Shape) Shape {
	return Shape{cmp.Or(s.Homes, other.Homes), cmp.Or(s.Laptops, other.Laptops), cmp.Or(s.Gateways, other.Gateways)}
}

func (s Shape) check() error {
	switch {
	case s.Homes < 3:
		return errors.New("a cooperative needs at least 3 homes, one for each copy")
	case s.Laptops < 1 || s.Gateways < 1:
		return errors.New("a demo needs at least one laptop per home and one gateway")
	case max(s.Homes, s.Laptops, s.Gateways) > maxNodes || s.Homes*s.Laptops+s.Gateways > maxNodes:
		return fmt.Errorf("a demo runs at most %d nodes", maxNodes)
	}
	return nil
}

// nodes lists the hosts, home by home in turn, and then the gateways.
func (s Shape) nodes(dir, program string) (nodes []Node) {
	for i := range s.Homes * s.Laptops {
		home := homeName(i % s.Homes)
		nodes = append(nodes, Node{Name: fmt.Sprintf("%s-laptop%d", home, i/s.Homes+1), Role: Host, Home: home})
	}
	for i := range s.Gateways {
		nodes = append(nodes, Node{Name: fmt.Sprintf("gateway%d", i+1), Role: Gateway})
	}
	for i := range nodes {
		nodes[i].Dir = filepath.Join(dir, nodesDir, nodes[i].Name)
		nodes[i].Argv = []string{program, "run", "--dir", nodes[i].Dir}
	}
	return nodes
}

func homeName(i int) string   { return "home" + strconv.Itoa(i+1) }
func memberName(i int) string { return "member" + strconv.Itoa(i+1) }

// open returns the shape of the cooperative in dir, first founding one if there is none.
func open(dir string, wanted Shape) (Shape, error) {
	path := filepath.Join(dir, shapeFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		wanted = wanted.or(defaultShape)
		return wanted, Found(dir, wanted, func(*provision.Plan) {})
	} else if err != nil {
		return Shape{}, err
	}
	var shape Shape
	if err := config.DecodeJSON(data, &shape); err != nil {
		return Shape{}, fmt.Errorf("%s: %w", path, err)
	}
	if wanted.or(shape) != shape {
		return Shape{}, fmt.Errorf("%s holds a cooperative with --homes %d --laptops-per-home %d --gateways %d: "+
			"leave out those flags to reopen it, or name another --dir", dir, shape.Homes,
			shape.Laptops, shape.Gateways)
	}
	return shape, shape.check()
}

// Found writes a cooperative that Run can open. edit may change its plan first.
func Found(dir string, s Shape, edit func(*provision.Plan)) error {
	if err := s.check(); err != nil {
		return err
	}
	plan, err := s.plan()
	if err != nil {
		return err
	}
	edit(&plan)
	// Nodes appear under their own name only when all are whole, so what is there is never thrown away.
	staging := filepath.Join(dir, nodesDir+".new")
	if err := os.RemoveAll(staging); err != nil {
		return err
	}
	if err := provision.Write(plan, staging); err != nil {
		return err
	}
	if err := os.Rename(staging, filepath.Join(dir, nodesDir)); err != nil {
		return err
	}
	data, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return safefile.Write(filepath.Join(dir, shapeFile), append(data, '\n'), 0o600)
}

// plan gives each home a member. Hosts form a ring with chords, in which neighbours are in different homes
// and which no one home can cut. Gateways are the first member's, and know a few hosts each.
func (s Shape) plan() (provision.Plan, error) {
	nodes, hosts := s.nodes("", ""), s.Homes*s.Laptops
	addresses, err := freeAddresses(len(nodes) + s.Gateways)
	if err != nil {
		return provision.Plan{}, err
	}
	plan := provision.Plan{Seed: rand.Text(), Threshold: 3}
	for i := range s.Homes {
		plan.Members = append(plan.Members, provision.Member{Name: memberName(i)})
		plan.Homes = append(plan.Homes, homeName(i))
	}
	key := config.NewS3Key("demo")
	for i, node := range nodes {
		settings := map[string]any{
			"listen": addresses[i], "degree": degree, "punch": false, "port_mapping": false, "lan_discovery": false,
			"peers": []string{addresses[(i+1)%hosts], addresses[(i+2)%hosts]},
		}
		planned := provision.Node{
			Name: node.Name, Member: memberName(i % s.Homes), Home: node.Home, CapacityGB: capacityGB,
		}
		if node.Role == Gateway {
			planned = provision.Node{Name: node.Name, Member: memberName(0), S3Keys: []config.S3Key{key}}
			settings["s3"] = addresses[len(nodes)+i-hosts]
			first := (i - hosts) * degree
			settings["peers"] = []string{addresses[first%hosts], addresses[(first+1)%hosts], addresses[(first+2)%hosts]}
		}
		if planned.Config, err = json.Marshal(settings); err != nil {
			return provision.Plan{}, err
		}
		plan.Nodes = append(plan.Nodes, planned)
	}
	return plan, nil
}
