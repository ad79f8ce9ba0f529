# Socket buffers let a card's input log overflow while the router was ready

**Found by** a model that read the code. A test with two slow UPDATEs and a fabric outside loopback reproduced it in one of two runs.

**Symptom.** `ready` was true, and a crash closed a protected connection.

**Cause.** The processor lets the standby fall 12 MiB behind, and the card keeps 16 MiB. The rest must cover the input that the processor has not read yet.
Outside loopback the kernel had enlarged the relay's buffers to about 10 MB. A first test without the standby's lag stayed below the limit and passed.

**Fix.** Both ends of a relay have the fixed buffers of loopback on any fabric.

**Cost.** A relay has at most 256 KiB in flight for each round trip of the fabric. Not measured.

**Test.** `router/TestReadyCoversBufferedInput`.
