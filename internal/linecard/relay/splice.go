package relay

import (
	"cmp"
	"errors"
	"io"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// maxSpliceSize bounds the time that one system call takes.
	maxSpliceSize = 1 << 20
	// pipeSize gives a pipe one slot for each 4 KiB. A slot holds one fragment of a segment.
	pipeSize = 256 << 10
	// maxIdlePipeCount is the number of empty pipes that a card keeps for reuse.
	maxIdlePipeCount = 2
)

// idlePipes holds empty pipes. It is never closed.
var idlePipes = make(chan *pipe, maxIdlePipeCount)

// pipe carries references to socket buffers from one socket to another.
type pipe struct {
	readEnd, writeEnd int
	size              int
}

// copyStream copies source to destination until source ends or either fails.
//
// Between two TCP sockets it uses splice, so that the bytes stay in the kernel.
// io.Copy would too, but it holds a 1 MiB pipe for as long as the connection
// lasts. An unprivileged user gets 64 of those, after which every new pipe of
// that user shrinks to 8 KiB. Here an idle connection holds no pipe.
func copyStream(destination, source net.Conn, pacing readPacing) error {
	destinationTCP, isDestinationTCP := destination.(*net.TCPConn)
	sourceTCP, isSourceTCP := source.(*net.TCPConn)
	if !isDestinationTCP || !isSourceTCP {
		_, err := io.Copy(destination, pacedReader{source, pacing})
		return err
	}
	rawDestination, destinationErr := destinationTCP.SyscallConn()
	rawSource, sourceErr := sourceTCP.SyscallConn()
	err := errors.Join(destinationErr, sourceErr)
	reader := coalescer{source: sourceTCP, rawSource: rawSource, readPacing: pacing}
	for err == nil {
		var filled *pipe
		if filled, err = reader.read(); err == nil {
			byteCount := filled.size
			err = filled.drainTo(rawDestination)
			pacing.waitForBytes(byteCount)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// fillPipe waits until source has data and returns a pipe that holds up to maxSize bytes of it.
func fillPipe(source syscall.RawConn, maxSize int) (filled *pipe, err error) {
	waitErr := source.Read(func(descriptor uintptr) (isDone bool) {
		if filled, err = acquirePipe(); err != nil {
			return true
		}
		if filled.size, err = splice(int(descriptor), filled.writeEnd, maxSize); err != nil {
			filled.release()
		}
		return !errors.Is(err, unix.EAGAIN)
	})
	return filled, cmp.Or(waitErr, err)
}

// drainTo writes the pipe's content to destination and releases the pipe.
func (p *pipe) drainTo(destination syscall.RawConn) (err error) {
	defer p.release()
	waitErr := destination.Write(func(descriptor uintptr) (isDone bool) {
		for err = nil; p.size > 0 && err == nil; {
			var count int
			count, err = splice(p.readEnd, int(descriptor), p.size)
			p.size -= count
		}
		return !errors.Is(err, unix.EAGAIN)
	})
	return cmp.Or(waitErr, err)
}

// splice moves at least one and at most limit bytes, or returns an error. The
// call cannot block, so it bypasses the scheduler and starts no thread.
func splice(source, destination, limit int) (int, error) {
	for {
		count, _, errno := unix.RawSyscall6(unix.SYS_SPLICE,
			uintptr(source), 0, uintptr(destination), 0, uintptr(limit), unix.SPLICE_F_NONBLOCK)
		switch {
		case errno == 0 && count == 0:
			return 0, io.EOF
		case errno == 0:
			return int(count), nil
		case errno != unix.EINTR:
			return 0, errno
		}
	}
}

func acquirePipe() (*pipe, error) {
	select {
	case idle := <-idlePipes:
		return idle, nil
	default:
		var ends [2]int
		if err := unix.Pipe2(ends[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
			return nil, err
		}
		// Beyond the user's quota the pipe keeps its size, which is only slower.
		_, _ = unix.FcntlInt(uintptr(ends[0]), unix.F_SETPIPE_SZ, pipeSize)
		return &pipe{readEnd: ends[0], writeEnd: ends[1]}, nil
	}
}

func (p *pipe) release() {
	if p.size == 0 {
		select {
		case idlePipes <- p:
			return
		default:
		}
	}
	// Closing a valid pipe descriptor cannot fail.
	_ = unix.Close(p.readEnd)
	_ = unix.Close(p.writeEnd)
}
