// Package session runs the BGP session with one neighbor: the state machine of
// RFC 4271 with graceful restart as restarter and helper (RFC 4724, RFC 8538),
// route refresh (RFC 2918), extended messages (RFC 8654) and
// the reaction to BFD (RFC 5882, RFC 9384). It knows nothing of
// the RIB, which it reaches through Handler and Stream.
//
// A session outlives its TCP connections. While either side restarts it is in
// StateRestarting, and no flap is counted. A connection can also outlive its
// Peer: another processor replays the input (InputState) and continues it.
//
// # Goroutines
//
//	event loop   1 per Peer         owns the machine and makes every Handler call
//	dialer       0 or 1 per Peer
//	reader       1 per connection   frames messages, calls Stream.Import, runs the hold timer
//	writer       1 per connection   sends OPEN, KEEPALIVE, ROUTE-REFRESH and NOTIFICATION
//	exporter     1 if established   runs Stream.Export
//
// The machine is pure: it takes events and the time, and returns effects and its
// next deadline. UPDATEs and periodic KEEPALIVEs bypass it, so a slow Handler
// delays neither. The hold timer is a read deadline, so it cannot expire while
// input is unread.
package session
