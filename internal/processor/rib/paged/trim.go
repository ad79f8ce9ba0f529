package paged

import (
	"cmp"
	"slices"
	"unsafe"
)

// minTrimBlockCount is the number of free blocks that Trim leaves resident.
const minTrimBlockCount = slabSize / BlockSize

// CanTrim reports whether Trim may find memory to return.
func (p *Pool) CanTrim() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.free) > p.scatteredCount+minTrimBlockCount
}

// Trim returns to the operating system up to size bytes of the huge pages whose
// blocks are all free, and then of the free blocks in pages that Discard has split.
// Any other part of a page stays, because the kernel would fill it again.
func (p *Pool) Trim(size int) {
	const blockCount = hugePageSize / BlockSize
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// Blocks are taken from the end, so low addresses fill up and high ones stay free.
	slices.SortFunc(p.free, func(a, b unsafe.Pointer) int { return cmp.Compare(uintptr(b), uintptr(a)) })
	for index := blockCount - 1; size > 0 && len(p.free) > minTrimBlockCount; index++ {
		if index >= len(p.free) {
			p.trimSplitPages(size)
			return
		}
		start, first := p.free[index], index+1-blockCount
		if first >= 0 && uintptr(start)%hugePageSize == 0 && uintptr(p.free[first])-uintptr(start) == hugePageSize-BlockSize {
			page := unsafe.Slice((*byte)(start), hugePageSize)
			discardPage(page)
			p.free, p.discardedPages = slices.Delete(p.free, first, index+1), append(p.discardedPages, page)
			index, size = first-1, size-hugePageSize
		}
	}
}

// trimSplitPages requires mutex.
func (p *Pool) trimSplitPages(size int) {
	excessCount := len(p.free) - minTrimBlockCount
	p.free = slices.DeleteFunc(p.free, func(block unsafe.Pointer) bool {
		if size <= 0 || excessCount <= 0 || !p.splitPages[getPage(block)] {
			return false
		}
		discardPage(getBytes(block))
		p.discardedBlocks, size, excessCount = append(p.discardedBlocks, block), size-BlockSize, excessCount-1
		return true
	})
	if size > 0 && excessCount > 0 {
		p.scatteredCount = len(p.free)
	}
}

// splitPage turns off huge pages around block, or the kernel would merge a
// discarded block with its neighbors again.
func (p *Pool) splitPage(block unsafe.Pointer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if page := getPage(block); !p.splitPages[page] {
		disableHugePage(page)
		if p.splitPages == nil {
			p.splitPages = map[unsafe.Pointer]bool{}
		}
		p.splitPages[page], p.scatteredCount = true, 0
	}
}

func getPage(block unsafe.Pointer) unsafe.Pointer {
	return unsafe.Add(block, -(uintptr(block) % hugePageSize))
}

// Discard returns to the operating system the blocks that lie within the elements
// from start to end and hold only zeros. They stay usable, and no element of that
// range may change meanwhile.
func (a *Array[T]) Discard(start, end uint32) {
	for index := a.getBlockCount(int(start)); index < a.getSize(min(int(end), a.length))/BlockSize; index++ {
		if block := a.blocks[index]; !isHole(block) && isZero(block) {
			a.pool.splitPage(block)
			discardPage(getBytes(block))
		}
	}
}
