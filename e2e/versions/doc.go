// Package versions tests S3 versions and object lock on real processes.
package versions
