package backup

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// seekWidth files are looked for at once, which leaves the line to the member's own requests.
const seekWidth = 16

// seekLost raises a doubt if the laptops have lost a block of one of the repository's files. A listing cannot show
// that. A file whose laptops do not answer is not lost: many sleep every night.
func (s *Service) seekLost(ctx context.Context) {
	s.sought = s.now()
	var seeking errgroup.Group
	seeking.SetLimit(seekWidth)
	for key := range s.inventory.all() {
		if ctx.Err() != nil {
			break
		}
		seeking.Go(func() error {
			if file, err := s.Store.Stat(ctx, Bucket, key); err == nil && file.IsLost(ctx) {
				if contentFile.MatchString(key) { // without any other, restic cannot open the repository
					s.inventory.edit(func(etags map[string]string) { etags[key] = "" })
				}
				s.doubt("the laptops lack a part of the stored files")
			}
			return nil
		})
	}
	_ = seeking.Wait()
}
