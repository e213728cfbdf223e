// Package lending tests `keyroute lend` on real processes.
package lending
