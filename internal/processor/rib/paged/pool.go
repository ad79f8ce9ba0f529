// Package paged provides large pointer-free arrays outside the Go heap.
//
// A Pool carves fixed-size blocks from anonymous mappings, and an Array is a
// directory of blocks. Elements therefore never move, growth never copies, many
// medium-sized arrays share huge pages, and the garbage collector neither scans
// the memory nor counts it toward its heap goal.
package paged

import (
	"sync"
	"unsafe"
)

// BlockSize is the allocation unit in bytes.
const BlockSize = 1 << blockBits

const (
	blockBits    = 16
	hugePageSize = 2 << 20
	// slabSize is the size of one mapping. The first slab of a pool has normal
	// pages, so that small tables occupy only the pages that they touch.
	slabSize = 32 << 20
	// lowWaterBlockCount is the number of free blocks below which the pool
	// faults in another huge page.
	lowWaterBlockCount = 2 * hugePageSize / BlockSize
	// largeBlockCount is the size of an array that ends the use of the first slab.
	largeBlockCount = hugePageSize / BlockSize
)

// Pool allocates zeroed blocks. It is safe for concurrent use, and its zero
// value is ready for use. Released blocks are reused, and return to the
// operating system in Trim and Close.
type Pool struct {
	mutex sync.Mutex
	slabs [][]byte
	// unused is the part of the last slab that is not yet divided into blocks.
	unused []byte
	free   []unsafe.Pointer
	// faultingCount counts the blocks that are on their way to free.
	faultingCount int
	usedCount     int
	// sparePages holds the pages of PrefaultPage that are not yet divided into blocks.
	sparePages [][]byte
	// discardedPages holds the pages that were returned to the operating system.
	discardedPages [][]byte
	// splitPages has the pages of which Discard has returned a part, and
	// discardedBlocks the free blocks that Trim has returned from them.
	splitPages      map[unsafe.Pointer]bool
	discardedBlocks []unsafe.Pointer
	// scatteredCount is the number of free blocks among which Trim found nothing to return.
	scatteredCount int
	// pageCount counts the pages taken from the slabs.
	pageCount     int
	usesHugePages bool
}

// GetUsedBytes returns the total size of the allocated blocks.
func (p *Pool) GetUsedBytes() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.usedCount * BlockSize
}

// Close unmaps all memory. No array of the pool may be used afterwards.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, slab := range p.slabs {
		unmapSlab(slab)
	}
	p.slabs, p.unused, p.free, p.sparePages, p.discardedPages, p.usedCount = nil, nil, nil, nil, nil, 0
	p.splitPages, p.discardedBlocks = nil, nil
}

// skipNormalPages makes the next blocks come from huge pages. The first large
// array is usually the prefix index, whose accesses are the most random.
func (p *Pool) skipNormalPages() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.usesHugePages {
		p.unused, p.free, p.pageCount, p.usesHugePages = nil, nil, 0, true
	}
}

// PrefaultPage makes one more huge page resident and reports true, unless the
// pool has reached totalBytes or the first slab is enough for that.
func (p *Pool) PrefaultPage(totalBytes int) bool {
	if totalBytes <= slabSize {
		return false
	}
	p.skipNormalPages()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pageCount*hugePageSize >= totalBytes {
		return false
	}
	page := p.faultPage()
	p.sparePages = append(p.sparePages, page)
	return true
}

// ReleaseSparePage returns a page of PrefaultPage that is still unused to the
// operating system, and reports whether there was one.
func (p *Pool) ReleaseSparePage() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	page := takeLastPage(&p.sparePages)
	if page != nil {
		discardPage(page)
		p.discardedPages = append(p.discardedPages, page)
	}
	return page != nil
}

func takeLastPage(pages *[][]byte) (page []byte) {
	if last := len(*pages) - 1; last >= 0 {
		page, *pages = (*pages)[last], (*pages)[:last]
	}
	return page
}

func (p *Pool) allocateBlock() unsafe.Pointer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.free) == 0 || len(p.free)+p.faultingCount < lowWaterBlockCount {
		if last := len(p.discardedBlocks) - 1; last >= 0 && len(p.sparePages) == 0 {
			p.free, p.discardedBlocks = append(p.free, p.discardedBlocks[last]), p.discardedBlocks[:last]
		} else {
			p.addHugePage()
		}
	}
	block := p.free[len(p.free)-1]
	p.free = p.free[:len(p.free)-1]
	p.usedCount++
	p.scatteredCount = min(p.scatteredCount, len(p.free))
	return block
}

// releaseBlock takes back a block that is zero beyond its first usedSize bytes.
func (p *Pool) releaseBlock(block unsafe.Pointer, usedSize int) {
	clear(unsafe.Slice((*byte)(block), usedSize))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.free = append(p.free, block)
	p.usedCount--
}

// addHugePage divides one huge page into free blocks.
func (p *Pool) addHugePage() {
	const blockCount = hugePageSize / BlockSize
	page := takeLastPage(&p.sparePages)
	if page == nil {
		p.faultingCount += blockCount
		page = p.faultPage()
		p.faultingCount -= blockCount
	}
	for offset := hugePageSize - BlockSize; offset >= 0; offset -= BlockSize {
		p.free = append(p.free, unsafe.Pointer(&page[offset]))
	}
}

// faultPage returns a new page. It takes the page fault, with the mutex released:
// otherwise every thread that got one of its blocks would make the kernel zero a
// huge page of its own.
func (p *Pool) faultPage() []byte {
	page := takeLastPage(&p.discardedPages)
	if page == nil {
		page = p.takeNewPage()
	}
	p.mutex.Unlock()
	defer p.mutex.Lock()
	page[0] = 0
	return page
}

func (p *Pool) takeNewPage() []byte {
	if len(p.unused) == 0 {
		p.usesHugePages = p.usesHugePages || len(p.slabs) > 0
		slab := mapSlab(slabSize+hugePageSize, p.usesHugePages)
		p.slabs = append(p.slabs, slab)
		padding := -uintptr(unsafe.Pointer(&slab[0])) % hugePageSize
		p.unused = slab[padding:][:slabSize]
	}
	page := p.unused[:hugePageSize]
	p.unused = p.unused[hugePageSize:]
	p.pageCount++
	return page
}
