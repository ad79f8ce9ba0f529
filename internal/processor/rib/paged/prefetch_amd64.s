#include "go_asm.h"
#include "textflag.h"

// func prefetchElements(blocks []unsafe.Pointer, indexes []uint32, elementSize uintptr)
TEXT ·prefetchElements(SB), NOSPLIT, $0-56
	MOVQ blocks_base+0(FP), DI
	MOVQ blocks_len+8(FP), R8
	MOVQ indexes_base+24(FP), SI
	MOVQ indexes_len+32(FP), CX
	MOVQ elementSize+48(FP), DX
	TESTQ CX, CX
	JZ done

next:
	MOVL (SI), AX
	IMULQ DX, AX
	MOVQ AX, BX
	SHRQ $const_blockBits, BX
	CMPQ BX, R8
	JAE skip
	ANDL $(const_BlockSize-1), AX
	MOVQ (DI)(BX*8), BX
	PREFETCHT0 (BX)(AX*1)

skip:
	ADDQ $4, SI
	DECQ CX
	JNZ next

done:
	RET

// func prefetchContiguous(base unsafe.Pointer, indexes []uint32, elementSize uintptr)
TEXT ·prefetchContiguous(SB), NOSPLIT, $0-40
	MOVQ base+0(FP), DI
	MOVQ indexes_base+8(FP), SI
	MOVQ indexes_len+16(FP), CX
	MOVQ elementSize+32(FP), DX
	TESTQ CX, CX
	JZ done

next:
	MOVL (SI), AX
	IMULQ DX, AX
	PREFETCHT0 (DI)(AX*1)
	ADDQ $4, SI
	DECQ CX
	JNZ next

done:
	RET
