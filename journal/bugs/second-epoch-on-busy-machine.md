# A stall during an election caused a second one

- **Found in** the project's own records: six tests failed once in CI, because routers that booted on a busy machine elected a second epoch. `1f26436` lowered the tests' load.
- **Cause.** A candidate gave up unless a majority of *fresh* states could vote for it. After 1 s without CPU for it or for the cards, every state was old, although no process had refused or left. The next epoch then went to the other processor, because the failed claim made the candidate look like the previous active one. In a takeover, that elects the processor that has just restarted and has no tables. The simulation showed this at its first seed. The failed CI run itself was not reproduced, so it may have had further causes.
- **Fix.** A candidate gives up only when too few reachable processes either could vote or have yet to answer its claim. Winning still needs fresh votes.
- **Not changed.** The nodes of those tests have no heartbeat thread, so one that gets no CPU for 1 s while others run does lose its connections.
- **Cost.** Not measured.
- **Test.** `TestSimulatedStallDuringElection` in `internal/chassis/consensus`.
