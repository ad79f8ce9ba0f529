// Package rib holds the BGP routing tables of one router: it imports UPDATEs,
// selects best paths, programs the FIB and encodes UPDATEs for every neighbor.
// It implements the decision process of RFC 4271 with deterministic MED, route
// reflection (RFC 4456), the well-known communities (RFC 1997) and the table
// operations of graceful restart (RFC 4724).
//
// # Data flow
//
//	Stream.Import   one for each session, on the caller's goroutine
//	    | writes the neighbor's adjRIBIn, and marks a prefix dirty if the path
//	    | passes the prefix's filter
//	selector        one goroutine, with parallel workers for large passes
//	    | selects the dirty prefixes and calls FIB.Program
//	publisher       one goroutine
//	    | waits for FIB.WaitInstalled and marks the prefix in each updateGroup
//	Stream.Export   one for each session, on the caller's goroutine
//	                encodes a batch for its whole group, or copies one
//
// The stages exchange sets of prefix IDs, so work coalesces when a stage falls
// behind, and the pacer spaces their turns further while passes queue up. One
// more goroutine, the importer's, frees the attribute sets of one neighbor at a
// time and enforces the limits. No goroutine wakes while nothing changes.
//
// # Priority
//
// A change is urgent if the route that neighbors hold no longer exists, or for a
// neighbor that gets it as a withdrawal, and otherwise bulk. Urgent changes overtake a long
// selection pass and a stream's queued bulk batches, in which they cancel the older state of
// their prefixes. The urgentQueue shares a long pass among the neighbors, and
// exportFairness bounds the time for which they can displace bulk output. A few withdrawals
// overtake other urgent batches too (express.go).
//
// # Withdrawals
//
// A neighbor is sent a withdrawal exactly when it may hold the prefix and has no route for it.
// Its adjRIBOut outlives connections and takeovers, and earlierroutes.go describes how.
//
// # Commits
//
// Commit replaces all rules at once and marks the affected prefixes as outdated. The
// next selection of such a prefix applies the new import rules to all of its paths, and
// its publication compares what each neighbor holds with what the new export rules give.
// The reselector selects, in short steps, the outdated prefixes that no change makes dirty.
// A route is encoded only under the revision that selected it: a neighbor that needs an outdated
// prefix waits for its selection. Package policy bounds the cost of that.
//
// # Nonstop routing
//
// A standby RIB imports and selects like an active one, but programs nothing, and
// its streams only record what they would send. It also mirrors what the active
// processor has installed, with the sequence number of each recent change. Promote
// programs the differences, and resumes each stream from its Watermark.
//
// # Storage
//
// Each prefix has a dense ID. An Adj-RIB-In is a column from that ID to a 32-bit
// cell, which names an interned attribute set (package setcodec) and a pathClass,
// which summarizes the block after import policy. Most paths are compared by
// their class alone. Only the best path is copied, with the policy applied, to
// the Loc-RIB. All of this memory is pointer-free and outside the Go heap.
//
// A next hop other than the neighbor itself is stored with the attribute set (setdetails.go). Hosts
// without a port and multipath sets get IDs from the nextHopTable, and other ones in the FIB.
//
// # Locks
//
// Locks are acquired in this order: RIB.configuration, selector.lock, publisher.publishMutex,
// exporter.encoding, RIB.access, adjRIBIn.writerMutex, adjRIBIn.mutex, and then the
// leaves table.mutex, exportTable.mutex, importScheduler.mutex and the others of the
// publisher. None is held during a Write.
package rib
