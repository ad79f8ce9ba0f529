// Package nonstop holds only tests: a finite model of how package replication
// protects a session's input, and an explicit-state checker for it.
// journal/nonstop-model.md describes the abstractions.
//
//	go test ./models/nonstop -v     # prints the shortest counterexample of each mutation
//	go test ./models/nonstop -long  # larger bounds
package nonstop
