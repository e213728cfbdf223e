Packages: block. Release: 0.4. Status: current.

# One member's deleted objects could bring one host near its limit

**Fixed.** **Found by** the test for [`quota-not-freed`](bug-quota-not-freed.md). Its check that no host is full failed, and was replaced by a weaker one, that another member can still write. A model reviewer noticed that.

**Cause.** The bound on a member's deleted bytes applied to uploads. A host that is past it still takes third copies, as a refusal could leave a block short. Among four homes one could so get half as much again.

**Fix.** The write is refused, and not the copy. A host that has many of a member's deleted bytes asks the others every 10 s while the member writes.
It takes no new block that is also meant for a host which is a quarter past the bound. The writer then tries other volumes, and says 507 if none will do.

Of four disks on which writes stop at 12.8 MB, the fullest reached 11.8, and in 60 runs of 146 had no room for a block of full size. In 30 runs it now reached at most 9.7.

**Cost.** A member who rewrites without end is refused a little sooner. A host that lies can bring that about once the member has used half of the allowance.

**Tried and failed.** Moving the bound alone. At three quarters a disk reached its limit. At one half, twelve dumps that fill a quarter of the disks were refused in 8 runs of 25.

**Test.** `TestEndlessRewritingFillsNoHost`.
