//go:build race

package paged

// mapSlab allocates on the Go heap, the only memory that the race detector observes.
func mapSlab(size int, _ bool) []byte { return make([]byte, size) }

func unmapSlab([]byte) {}

func discardPage([]byte) {}
