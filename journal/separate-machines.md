# Processors on their own machines

**Problem.** Both processors shared one kernel, so a panic or a power loss took both. An attempt to separate them in
0.5.0 took NAT and 90 `fabric_paths`, and never became ready. Three things assumed one machine: the addresses, the
credentials that the supervisor generates, and its choice of the config history from all ten disks.

The votes needed no change. They already ran over TCP with TLS, and deadlines travel as durations. The options below
were compared by reasoning, and only the chosen ones were built.

## Who chooses the config history

The quorums count processes, and tolerate two bad disks of ten. The cards' machine has eight, so when it loses its disk
a majority is empty at once. It must count as one failure.

| Option | Result |
| --- | --- |
| The cards' supervisor decides, since it has most disks | An empty one would begin a new history, and both processors would archive the real config. |
| Any two machines that answer decide | Two empty machines would begin a new history while the third, which has the config, is absent. |
| All three must always answer | A router with one dead processor machine could not boot. On one machine it can. |
| Two machines with the same history decide. Otherwise all three must answer, and at most one may have a history (**chosen**) | It waits only when one machine is empty and another absent. Starting the absent one with an empty disk ends the wait, so there is no override flag. |

Only the cards' supervisor draws a new ID, so the three need no further protocol to agree on it.

That rule alone was not enough. Empty cards are a boot quorum by themselves: after 1 s they would finish learning from
each other, and could elect an empty processor with its startup config before the intact one had connected. So an empty
machine starts its processes with the highest record that the other supervisors have reported. That is as safe as a
message from those processes.

An old disk needs nothing new. An old processor lacks the snapshot that the cards name, and cannot be elected. Old cards
learn the version from either intact processor, since a commit is acknowledged after both have stored it.

One case remained, until [an acknowledgment needed both votes](bugs/acknowledged-without-standby-vote.md). If the standby fails within the last step of a commit, that commit is acknowledged on two machines
only. If the cards then return with an old disk while the other processor is absent, no running machine knows it.
That takes three failures, and the cards cannot tell that their disk is old.

## A disk from another branch of the history

After a restore of older disks, a later disk has the right ID and a higher version. On one machine, a vote is set aside
when seven disks lack its epoch. My first plan was to run that rule on the reports. It is wrong here: old cards are
eight such disks, so one restored machine would set aside both intact processors. The rule for machines is narrower. A
processor's vote is set aside only if both other machines hold one snapshot from which it does not descend. The cards'
votes are never set aside for the processors, since two old processors would then discard acknowledged commits.
That rule was too narrow, and [one decision for both layouts](bugs/abandoned-disk-on-three-machines.md) has replaced it.

## Credentials

| Option | Result |
| --- | --- |
| The first machine generates them, and a command exports them | A machine with an empty disk cannot tell that it is not the first, and would lock itself out. |
| A file beside the config, which no supervisor generates (**chosen**) | An emptied state directory heals without an operator, and all machines have the same two files. |

## Stopping

I expected that the cards could stop alone, since a card sends a Cease when it closes. It signals BFD AdminDown first,
though, and BIRD then logged no Cease in the test. Loopback sessions get none from a card at all. So the cards' supervisor
asks the others to shut their processors down first, and they restart them when its connection closes. A processor's own
supervisor stops it without a Cease.

## Crashes

Exit notices are local sockets. A report from the local supervisor was planned, but it learns of an exit only after the
kernel has freed the memory, when the connections close anyway. The [beats](silent-failures.md) stop at once, and bound
the detection. In the namespace test, with a small table, the router had no processor for 5 to 6 ms after SIGKILL, and for
30 ms after a cut (two runs).

## TLS on every connection

Separate machines always use TLS, whose `Close` sends an alert. With a peer that is cut off and a full socket, that blocked for 5 s. The
namespace tests did not show it. I, a model, found it by reading the cards' fencing code, and then reproduced it in a unit test. A fabric
connection now closes only its socket (78296bdb).

The namespace test of the processors' machines also passed twice with eight cards and 60,000 routes in churn. The cost of TLS with a full
table was not measured.

## On three kernels

**Question.** Namespaces share one kernel, one clock and a network without delay. When the machine of the active processor is destroyed during a burst at
60 x 1M, does a neighbor notice? Does a real network between the processors cause needless takeovers at a silence timeout of 30 ms? Only separate machines can
answer that. The smallest setup is three: 8 cores for the cards and the audit's clients, and 4 for each processor. `TestMachineLoss` in `test/audit` runs it.

**Answer.** No neighbor noticed. One run at `38bb4cc7` took 203 s on three virtual machines with a round trip of about 1 ms, with 60 dual-stack neighbors, 1M prefixes,
20,000 changes/s and three config writers. Each destroyed machine came back with an empty disk while the load continued, and every check of the audit held.

| Takeover | Without a processor | Takeover in all | Connections continued | Probes lost | Longest probe delay |
| --- | --- | --- | --- | --- | --- |
| The machine of processor 0 is destroyed | 30 ms | 61 ms | 60 of 60 | 0 of 3,864,720 | 11.8 ms |
| The machine of processor 1 is destroyed | 30 ms | 80 ms | 60 of 60 | 0 of 2,960,910 | 9.5 ms |
| **Needless**, after a silence of 37 ms | 30 ms | 76 ms | 60 of 60 | 0 of 357,300 | 5.7 ms |

The two times are the router's own. The needless takeover came after under three minutes, so these machines miss the target of none in an hour. Whether the guest or its network had
stalled is unknown. The router then raised its timeout to 120 ms, as designed. The test took that takeover for the third loss and ended, which I noticed only in `show redundancy`.
It now requires the old processor to be silent, and otherwise waits for the next takeover.
