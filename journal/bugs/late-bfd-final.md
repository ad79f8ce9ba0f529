# A late Final ended the wrong Poll sequence

**Found by** an independent tester, a model.

**Symptom.** Over a link with a round trip of 300 ms, two commits of `bfd.interval` 100 ms apart failed BFD.

**Cause.** One packet without Final separated two Poll sequences, but answers to the first one's repeated Polls were still in
flight. One of them ended the second sequence, and the shorter detection time applied before the neighbor knew of it.

**Fix.** The next sequence also waits for as long as the previous one took (RFC 5880 section 6.8.3).

**Cost.** The second change takes effect about a round trip later; not measured.

**Test.** `bfd.TestLateFinalDoesNotEndTheNextPollSequence`.
