# `show crashes` omitted crashes, and listed one that was none

**Found by** a model that tested 00381d8b.

- **"No crashes" beside two dead processors** on other machines. Only a machine's own process serves its reports, and the client ignored one that did not answer.
  The list now has an entry with the cause `unreachable` for such a machine. Fetching the reports from its supervisor would work while only the process is dead,
  but the supervisors speak only the fabric protocol, and a machine without power needs the entry anyway.
- **An abandoned handover counted as a crash of the card.** The card kills its successor then. The supervisor now reports a successor only if that has left a stack,
  or if the card has exited too. `nsfr upgrade` and the card's log give the reason of an abandoned handover.

**Tests.** `TestCrashListWithDeadProcessorsOnMachines`, `TestAbandonedHandoverIsNoCrash`.
