package stick

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

const (
	// eraseStep is erased between two reports of progress.
	eraseStep = 256 << 20
	// sampleSize is read back from each end of a step. A worn flash disk can accept writes and drop them.
	sampleSize = 64 << 10
)

// erase overwrites every byte of the disks with zeros. It goes on past an error, so that as little as possible is left.
func (m Machine) erase(ctx context.Context, disks []device) error {
	var total, done int64
	for _, disk := range disks {
		total += disk.Size
	}
	var failures []error
	began := time.Now()
	for _, disk := range disks {
		var failure error
		for offset := int64(0); offset < disk.Size && ctx.Err() == nil; offset += eraseStep {
			m.Show(fmt.Sprintf("Erasing: %d%% done.%s", 100*done/total, timeLeft(began, done, total)),
				"Leave the laptop plugged in. If it goes off, start it from the stick again.")
			length := min(eraseStep, disk.Size-offset)
			if err := m.zero(ctx, disk.Path, offset, length); err != nil {
				failure = err
			}
			done += length
		}
		if failure != nil {
			failures = append(failures, fmt.Errorf("the disk of %s is faulty, and SOME OF THE DONOR'S FILES MAY BE LEFT "+
				"on it. Take it out, and destroy it or give it back: %w", disk, failure))
		}
	}
	return errors.Join(append(failures, ctx.Err())...)
}

func timeLeft(began time.Time, done, total int64) string {
	if done == 0 {
		return ""
	}
	minutes := time.Since(began).Minutes() * float64(total-done) / float64(done)
	return fmt.Sprintf(" About %d min to go.", int(minutes)+1)
}

func (m Machine) zero(ctx context.Context, path string, offset, length int64) error {
	_, err := m.output(ctx, "blkdiscard", "--force", "--zeroout",
		"--offset", fmt.Sprint(offset), "--length", fmt.Sprint(length), path)
	if err != nil {
		return err
	}
	disk, err := os.OpenFile(m.path(path), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer disk.Close()
	if err := disk.Sync(); err != nil {
		return err
	}
	sample := make([]byte, min(sampleSize, length))
	for _, at := range []int64{offset, offset + length - int64(len(sample))} {
		if _, err := disk.ReadAt(sample, at); err != nil {
			return err
		}
		if slices.Max(sample) != 0 {
			return errors.New("it keeps bytes that were overwritten")
		}
	}
	return nil
}
