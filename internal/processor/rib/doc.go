// Package rib holds the BGP routing tables of one router: it imports UPDATEs, selects best paths, programs the FIB and
// publishes the routes for export. It implements RFC 4271 with deterministic MED, route reflection (RFC 4456), the
// well-known communities (RFC 1997) and the table operations of graceful restart (RFC 4724).
//
// # Data flow
//
//	Stream.Import   one for each session, on the caller's goroutine
//	    | writes the neighbor's adjRIBIn, and marks a prefix dirty if the path
//	    | passes the prefix's filter
//	selector        one goroutine, with parallel workers for large passes
//	    | selects the dirty prefixes and calls FIB.Program
//	publisher       one goroutine
//	    | waits for FIB.WaitInstalled, and hands the routes to package export
//	Stream.Export   one for each session, on the caller's goroutine
//
// The stages exchange sets of prefix IDs, so work coalesces when a stage falls behind. One more goroutine, the importer's,
// frees the attribute sets of one neighbor at a time and enforces the limits. No goroutine wakes while nothing changes.
//
// A change is urgent if the route that neighbors hold no longer exists. It preempts a long selection pass and bulk output.
//
// # Packages
//
// This package owns the Adj-RIBs-In and the Loc-RIBs, and connects the stages. No package below it imports it.
//
//	import      admission (whose turn it is), setcodec (stored attribute sets), pathclass (stored paths)
//	selection   decision (the order of paths), bestpath (Loc-RIB records), nexthopid (dynamic next hops),
//	            fairqueue (urgent prefixes), pacing (intervals between passes)
//	export      export (Adj-RIBs-Out, update groups, encoding, streams)
//	standby     tablecopy (the copy of the Adj-RIBs-In), mirror (the active processor's FIB and its journal)
//	shared      policycache, prefixindex, column, intern, paged, bitset, radixsort, hotloop, locks
//
// # What waits
//
// Each kind of waiting has one name, here and in package export.
//
//	Term        What waits                                           Until
//	dirty       a prefix whose paths have changed                    the next selection pass
//	outdated    a prefix or route selected under earlier rules       its selection under the current ones
//	pending     a prefix that a neighbor has yet to be sent          the neighbor's stream takes it
//	postponed   a pending prefix that must not be encoded yet        it is neither outdated nor restricted
//	restricted  a route selected in recovery under changed imports   the full selection, for some neighbors
//	held        a withdrawal during a recovery                       HoldWithdrawals releases it
//	suspended   every stream, during a promotion                     the promotion's first pass is published
//	unresolved  a FIB entry from the cards that no path backs        its source resends it or is swept
//	awaited     a neighbor that may resend such entries              its sweep or flush
//	late        input of a continued session that its card has       the card delivers it
//	frozen      a prefix that late input may change                  that input is imported
//
// Three more terms say what is kept or assumed. A retained route is one that graceful restart keeps without a connection,
// on either side. A referenced prefix ID has no path, but cannot be freed before a stream has withdrawn it. A presumed
// route is one that a neighbor may hold although no Adj-RIB-Out has recorded it.
//
// # Commits
//
// Commit replaces all rules at once and marks the affected prefixes as outdated. The next selection of such a prefix applies
// the new import rules to all of its paths, and its publication compares what each neighbor holds with what the new export
// rules give. The reselector selects, in short steps, the outdated prefixes that no change makes dirty. A route is encoded
// only under the revision that selected it, so an outdated prefix is postponed. Package policy bounds the cost of that.
//
// # Nonstop routing
//
// A standby RIB imports and selects like an active one, but programs nothing, and its streams only record what they would
// send. It also mirrors what the active processor has installed, with the sequence number of each recent change. Promote
// programs the differences, and resumes each stream from its Watermark.
//
// # Storage
//
// Each prefix has a dense ID. An Adj-RIB-In is a column from that ID to a 32-bit cell, which names an interned attribute
// set and a class, which summarizes the set after import policy. Most paths are compared by their class alone. Only the
// best path is copied, with the policy applied, to the Loc-RIB. All of this memory is pointer-free and outside the Go heap.
//
// A next hop other than the neighbor itself is stored with the attribute set (setdetails.go). Hosts without a port and
// multipath sets get dynamic IDs, and other ones in the FIB.
//
// # Locks
//
// Locks are acquired in this order: RIB.configuration, selector.lock, export.Exporter.PausePublication, RIB.recordLock,
// RIB.access, adjRIBIn.writerMutex, adjRIBIn.mutex, and then the leaves: table.mutex, those of the publisher and those
// inside the other packages. None is held during a Write.
package rib
