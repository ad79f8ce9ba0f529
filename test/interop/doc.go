// Package interop tests the router against BIRD, FRR, GoBGP, OpenBGPD and the
// Linux network stack.
//
// The tests need root and the build tag "interop". Each one creates its own
// network namespaces, so they run in parallel with the same addresses and the
// standard port numbers, and no packet can leave them.
package interop
