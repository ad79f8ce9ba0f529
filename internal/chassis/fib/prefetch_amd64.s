#include "go_asm.h"
#include "textflag.h"

// func prefetchRanges(ranges [][]uint32)
TEXT ·prefetchRanges(SB), NOSPLIT, $0-24
	MOVQ ranges_base+0(FP), SI
	MOVQ ranges_len+8(FP), CX

nextRange:
	DECQ CX
	JLT  done
	MOVQ 0(SI), AX
	MOVQ 8(SI), BX
	ADDQ $24, SI

nextLine:
	PREFETCHT0 (AX)
	ADDQ $(4*const_wordsPerCacheLine), AX
	SUBQ $const_wordsPerCacheLine, BX
	JGT  nextLine
	JMP  nextRange

done:
	RET
