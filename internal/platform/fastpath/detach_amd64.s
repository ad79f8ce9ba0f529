//go:build !race && !asan && !msan && !nodetach && !go1.27

#include "textflag.h"

// func setStackGuard(reserve uintptr)
TEXT ·setStackGuard(SB), NOSPLIT, $0-8
	MOVQ (TLS), BX
	MOVQ 0(BX), AX         // g.stack.lo
	ADDQ reserve+0(FP), AX
	MOVQ AX, 16(BX)        // g.stackguard0
	RET
