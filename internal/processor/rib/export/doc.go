// Package export turns the best paths of a Loc-RIB into the UPDATEs of every neighbor (RFC 4271 section 9.2). It holds the
// Adj-RIBs-Out, shares the encoding within update groups, and continues each connection after a takeover.
//
// # Data flow
//
//	Table.Publish     the RIB's publisher, once the cards hold the routes (publish.go)
//	    | compares each route with its predecessor (compare.go), and adds the prefix
//	    | to the pending dirtySet of each updateGroup that would notice
//	encoder           the first member that runs out of work, or the publisher (encode.go)
//	    | applies the exportRules (rules.go) to one exportBatch, and queues that
//	    | for each member that needs it
//	Stream.Export     one for each connection, on the caller's goroutine (send.go)
//	                  copies chunks of its batches, and records them in its adjRIBOut
//
// An Adj-RIB-Out stores no attributes: it has sets of prefix IDs, and a pending prefix is sent with its current route. A
// member that falls behind trades its queue for bits in its own backlog, so it costs bounded memory and delays nobody.
// The package starts no lasting goroutine, and calls back only through Host and LocRIB.
//
// # Priority
//
// A change is urgent if the route that neighbors hold no longer exists, or for a neighbor that gets it as a withdrawal, and
// otherwise bulk. Urgent changes preempt a stream's queued bulk batches, in which they cancel the older state of their
// prefixes. exportFairness bounds the time for which they can displace bulk output. A few withdrawals preempt other
// urgent batches too (express.go).
//
// # Withdrawals
//
// A neighbor is sent a withdrawal exactly when it may hold the prefix and has no route for it. Its adjRIBOut outlives
// connections and takeovers, and earlierroutes.go describes how.
//
// # Commits and takeovers
//
// A route is encoded only under the revision that selected it. Table.StartCommit marks prefixes as outdated, and their next
// publication compares what each neighbor holds with what the new rules give (commit.go).
//
// The streams of a standby only record what they would send (standby.go). Table.Promote resumes each of them from its
// Watermark, with the changes that the journal of package mirror has after that (promote.go, resume.go).
//
// # State and locks
//
//	Exporter    the limits and the CPU slots that all streams share
//	Table       one for each family: the published routes and the update groups
//	Neighbor    one adjRIBOut for each family, also between connections
//	Stream      one connection
//
// Table.mutex guards the Table, its groups and what each adjRIBOut has yet to send. The sets that record what has been sent
// belong to Stream.Export, which modifies them with Options.Access held shared and adjRIBOut.chunkMutex held.
// Locks are acquired in this order: Exporter.publishMutex, Options.RecordLock, Options.Access, adjRIBOut.chunkMutex,
// Table.mutex. None is held during a Write.
//
// Package rib defines the terms for what waits: pending, postponed, held, outdated, restricted and others.
package export
