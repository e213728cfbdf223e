Packages: index. Release: 0.6. Status: current.

# `retire` called a laptop safe to unplug that could not open its index

**Found** by a model tester of the operator's tools, on real processes.

**How it showed.** The file was whole, and had the only record of an acknowledged write. `retire` handed on the blocks and exited with 0. Without that laptop the bucket was stuck, and `rescue read` found an older version.

**Cause.** A store whose file does not open goes on with no partitions. So there seemed to be no seat and no record to pass on.

**Fix.** A retirement first reads the file. The command fails with the file's error, or waits if the disk may only be busy.

**Cost.** Such a laptop retires only once its keeper has mended or deleted the file.

**Test.** `TestALaptopThatCannotOpenItsIndexDoesNotRetire`.
