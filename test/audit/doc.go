// Package audit checks the router's promises from the outside. Its tests need
// the build tag audit, and docs/audit.md describes them.
//
// It imports nothing from nsfr/internal. Its own BGP speakers, BFD peers, probes
// and config writers fill one record for each fault, and each check is a pure
// function of that record.
package audit
