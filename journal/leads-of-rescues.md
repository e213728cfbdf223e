Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# A lead about rescues that was about generations

A model tester of the late fixes saw `bucket share` hang after a rescue, in 3 runs of 3. Some writes did not return, and some were unreadable once the revoked laptops were off.

**Cause.** The script had shortened `generation` on the founding laptops only. The two that replaced the lost ones kept the default of a day, though [settings](../docs/keepers/settings.md) asks for the same value everywhere.
With 60 s on one laptop it hung again: most partitions with records had passed over 30 epochs, some over 90, and only one generation. By reading, the others refuse so early a generation, the next epoch is then already due on that laptop, and it freezes the partition again.
A change of policy needs one epoch to last for both its rounds, and frozen seats take no offers.

**Control.** With 60 s on all laptops, nothing hung. After 824 requests on 120 buckets, every write was back and readable, also with the revoked laptops off. One grant stayed lost, of a bucket that the owner had made again after the rescue.

It is fixed as [mixed-generations](bug-mixed-generations.md).
