package config

import (
	"crypto/sha256"
	"runtime/debug"
	"sync"
)

// largeTextSize is the size from which a text's syntax tree, which is about 30
// times larger, is returned to the operating system at once.
const largeTextSize = 1 << 20

// Cache remembers the last two valid configs: the committed one and a candidate.
// The zero value is empty. It is safe for concurrent use.
type Cache struct {
	mutex sync.Mutex
	// entries starts with the most recently used.
	entries [2]cacheEntry
}

type cacheEntry struct {
	textHash [sha256.Size]byte
	router   *Router
}

// Parse is like ParseCommitted, but its result must not be modified.
func (c *Cache) Parse(name string, text []byte) (*Router, error) {
	textHash := sha256.Sum256(text)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch textHash {
	case c.entries[0].textHash:
	case c.entries[1].textHash:
		c.entries[0], c.entries[1] = c.entries[1], c.entries[0]
	default:
		router, parsedSize, err := parseCommitted(name, text)
		if parsedSize >= largeTextSize {
			debug.FreeOSMemory()
		}
		if err != nil {
			return nil, err
		}
		c.entries[0], c.entries[1] = cacheEntry{textHash, router}, c.entries[0]
	}
	return c.entries[0].router, nil
}
