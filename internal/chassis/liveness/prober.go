package liveness

import (
	"context"
	"time"

	"nsfr/internal/platform/tcp"
	"nsfr/internal/platform/wait"
)

// probeStepCount divides the wait for an answer. A step counts as its nominal duration however late it ends, so a
// pause of the whole machine, which stops the processor too, uses up only one.
const probeStepCount = 3

// Probe reports whether the processor answers in time on socket, a result of Dial. Earlier input is no answer.
func Probe(ctx context.Context, socket tcp.Conn, silenceTimeout time.Duration) (isAnswered bool, err error) {
	if _, err = discardInput(socket); err == nil {
		_, err = socket.Write([]byte{0})
	}
	for step := 0; step < probeStepCount && err == nil && !isAnswered; step++ {
		if err = wait.Sleep(ctx, getProbeTimeout(silenceTimeout)/probeStepCount); err == nil {
			isAnswered, err = discardInput(socket)
		}
	}
	return isAnswered, err
}

func discardInput(socket tcp.Conn) (hadInput bool, err error) {
	for buffer := make([]byte, 64); ; {
		byteCount, err := tcp.ReadAvailable(socket, buffer)
		hadInput = hadInput || byteCount > 0
		if byteCount < len(buffer) {
			return hadInput, err
		}
	}
}
