//go:build !amd64

package signals

import "syscall"

func installHandler(syscall.Signal) (waitForSignal func(), isInstalled bool) { return nil, false }
