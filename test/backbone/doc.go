// Package backbone tests nsfr as a carrier deploys it: with Ethernet interfaces between Linux hosts, BIRD
// and FRR, each in a network namespace of its own. The tests need root and the build tag interop.
package backbone
