# The simulator expected the router to hear a reset that crossed its own

**Found by** CI, with simulator seed 1586 at `c48650ae`.

**Symptom.** `outdated-route`: the router kept a neighbor's routes after that neighbor's Hard Reset.

**Cause.** The model was wrong. A graceful clear had closed the connection at the same instant, just before the neighbor sent its NOTIFICATION. A speaker reads nothing
after its own NOTIFICATION, so the router was right to retain the routes. The model already allowed that for every other reset by the router.

**Fix.** The end of a connection does not count as heard while a graceful clear of that connection is unsettled. With that change alone, the seed passes at that commit.
