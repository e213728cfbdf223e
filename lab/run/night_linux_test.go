package run

import "testing"

// Two machines must plant the same records, or their seats would disagree in the audit.
func TestAFullStoreOnSlowDisksThroughEveryFault(t *testing.T) {
	r := play(t, loopbackShards(t, 2), "../../workloads/turnover.json",
		"--full-store", "--records", "2000", "--disks", "--room", "--nights", "1", "--day", "10s", "--set", "spare=0")
	if r.OnTime < 0.3 || r.Lab["disk_seeks_per_s"] == 0 || r.Audit.DarkBlocks == 0 || r.Audit.TirelessRoom == 0 {
		t.Errorf("%.1f%% on time; the lab reports %v, and the audit %v", 100*r.OnTime, r.Lab, r.Audit)
	}
	finished := 0.0
	for _, jobs := range r.Jobs {
		finished += jobs.Finished
	}
	if len(r.Jobs) != 4 || finished == 0 {
		t.Errorf("the jobs: %v", r.Jobs)
	}
}
