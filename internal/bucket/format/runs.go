package format

import (
	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/placement"
)

// VolumeRun says that blocks from First up to the next run are in one volume. Where several runs have the same First,
// the blocks take turns among their volumes. Releases up to 0.4 wrote no such runs.
type VolumeRun struct {
	_      struct{} `cbor:",toarray"`
	First  uint32
	Volume block.Volume
}

// Volume says where a block is.
func (s Segment) Volume(seq uint32) block.Volume {
	var from, to int // the last runs that have begun
	for i, run := range s.Volumes {
		if run.First > seq {
			break
		}
		if run.First != s.Volumes[from].First {
			from = i
		}
		to = i + 1
	}
	turns := s.Volumes[from:to]
	if len(turns) == 0 {
		return 0
	}
	return turns[(seq-turns[0].First)%uint32(len(turns))].Volume
}

// RunsOf describes the volumes of an upload's blocks in few runs.
func RunsOf(volumes []block.Volume) (runs []VolumeRun) {
	for first := 0; first < len(volumes); {
		width, length := bestCycle(volumes[first:])
		for _, v := range volumes[first:][:width] {
			runs = append(runs, VolumeRun{First: uint32(first), Volume: v})
		}
		first += length
	}
	return runs
}

// bestCycle finds how many of the first volumes to repeat, so that each stands for the most blocks.
func bestCycle(volumes []block.Volume) (width, length int) {
	width = 1
	for w := 1; w <= min(placement.MaxWidth, len(volumes)); w++ {
		n := w
		for n < len(volumes) && volumes[n] == volumes[n-w] {
			n++
		}
		if n*width > length*w {
			width, length = w, n
		}
	}
	return width, length
}
