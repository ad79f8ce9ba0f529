package cardlink

import "nsfr/internal/chassis/fib"

// GetPrunedDirectory is fib.Replica.GetPrunedDirectory for the FIB that the cards are being given.
func (p *Programmer) GetPrunedDirectory() fib.Directory { return p.replica.GetPrunedDirectory() }
