# Two releases in one router

**Problem.** Processes of different fabric versions refused each other, so the step from 0.4.0 to 0.5.0 stopped forwarding on the whole router.

**Invariant.** A process is sent nothing that it cannot decode, and no config that it cannot run.

The hello offers a range (ed0fdf7c). The open question was how a service learns the result. These options were compared on paper, and only the last was built.

| Option | Verdict |
| --- | --- |
| Wrap each connection with its version | The heartbeat sender and the raw reads need the bare `*net.TCPConn`. |
| Return the version from `Dial`, and pass it to each handler | It is exact, but a FIB batch is encoded once for all cards, so the sender needs the minimum anyway. |
| Store the router's version in the consensus record | A second kind of commit, which needs the standby just while that is being replaced |
| Keep the result of the latest handshake with each member, and send with the minimum (**chosen**) | One atomic for each member. A member without a handshake counts as the oldest version. |

That is enough because a version only adds frame types and fields. Going back needs no step of its own: the older process's hello lowers the minimum before it is sent a frame.
If two handshakes of different incarnations finish out of order, the receiver rejects a frame, and the reconnection corrects the record.

An addition that is *stored* on the cards, such as a new record in the FIB, needs more than this. The release that makes one must rewrite or remove it when the minimum falls.

**The packet header and the handover state** have their own numbers, but `upgrade check` does not compare them. A first plan did. An old release that insists on
its own number would then refuse every release that changes it. Offering a fabric version now implies both formats of that release.

**The test's next release** is a failpoint build with a linker flag, which costs a link and no compilation. Giving every failpoint build version 5 would have
moved all scenarios off the released protocol. Version 5 puts a checksum before each route batch, in a frame type of its own.

A wrong guess: that a sender which ignores the minimum would lose packets. A card that rejects a frame reconnects and gets a rebase, so it stays nearly
current. The test therefore also reads the logs for rejected frames. With the minimum replaced by the sender's own version, it fails on
`unexpected frame type 240`, and on nothing else.
