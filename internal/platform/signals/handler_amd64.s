#include "textflag.h"

DATA increment<>(SB)/8, $1
GLOBL increment<>(SB), RODATA|NOPTR, $8

// The kernel passes the signal in DI, and restores every register afterwards.
TEXT handleSignal<>(SB), NOSPLIT|NOFRAME, $0
	MOVL    DI, DI
	LEAQ    ·descriptors(SB), AX
	MOVLQSX (AX)(DI*4), DI
	LEAQ    increment<>(SB), SI
	MOVQ    $8, DX
	MOVQ    $1, AX // SYS_WRITE
	SYSCALL
	RET

// func getHandlerAddress() uintptr
TEXT ·getHandlerAddress(SB), NOSPLIT, $0-8
	LEAQ handleSignal<>(SB), AX
	MOVQ AX, ret+0(FP)
	RET
