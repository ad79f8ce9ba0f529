# A thread that is being created keeps the old priority

**Found by** one failure of `scheduling.TestRouterPriorityIsRaisedOnlyByDefault`, and explained by a model that read 00381d8b.

**Cause.** A new thread inherits its nice value and affinity at the start of `clone`, and `/proc` lists it only at the end. `forEachThread` could update the parent in between,
find no new thread, and return.

**Fix.** The Go runtime counts a thread before it calls `clone`. The last list must now be as long as that count, which is read after the updates. The wait ends after 1 s.
`syscall.AllThreadsSyscall` would be exact, but it cannot exempt the real-time threads, stops the world, and fails in a build with cgo.

**What remains.** A thread that exits at the same moment is listed but no longer counted, and can hide a new one.

**Test.** `scheduling.TestUpdateCoversAThreadThatIsBeingCreated` failed 18 of 100 runs before, and 0 of 100 after. Those took 8.4 s both times.
