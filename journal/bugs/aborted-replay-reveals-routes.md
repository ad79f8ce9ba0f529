# An aborted replay advertised withdrawn routes

**Found by** an independent tester, a model, as a gap in `cd9b5b3`.

**Symptom.** A graceful clear interrupted the import of a trial connection's buffered input. For 4 to 9 of 24 neighbors, the router
then advertised a prefix that they had withdrawn seconds earlier.

**Cause.** A close cancels the connection before it closes the stream. The replay ended in between and revealed its partial input, so
`Stream.Close` found no hidden paths to delete. A malformed UPDATE or an exceeded limit revealed them too.

**Fix.** Only a replay without an error reveals the paths. Hidden paths are also not copied to the standby, which would select them
after a takeover. So such a session is protected only after its replay.

**Tests.** `TestOnlyACompleteReplayRevealsPaths`, `TestHiddenPathsAreNotCopied`. Black box: `TestClearedReplays`.
