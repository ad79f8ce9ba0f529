package inherit

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// Listener is a listening TCP or Unix socket.
type Listener interface {
	net.Listener
	syscall.Conn
	SetDeadline(time.Time) error
}

// gate holds the open results of Listen. resumed is nil unless they are paused.
var gate = struct {
	sync.Mutex
	listeners map[*pausableListener]bool
	resumed   chan struct{}
}{listeners: map[*pausableListener]bool{}}

// accepting is held for reading during each accept, which can still succeed after its deadline has been set.
var accepting sync.RWMutex

type pausableListener struct {
	Listener
	number int
}

// Listen returns the inherited listener with name, or else the result of open. It offers either, and PauseListeners applies to it.
func Listen(name string, open func() (net.Listener, error)) (_ Listener, isInherited bool, err error) {
	var opened net.Listener
	number, isInherited := Take(name)
	if isInherited {
		file := os.NewFile(uintptr(number), name)
		defer file.Close()
		opened, err = net.FileListener(file)
	} else {
		opened, err = open()
	}
	if err != nil {
		return nil, false, err
	}
	listener := &pausableListener{Listener: opened.(Listener)}
	if !isEnabled() {
		return listener.Listener, isInherited, nil
	}
	raw, err := listener.SyscallConn()
	if err == nil {
		err = raw.Control(func(number uintptr) { listener.number = int(number) })
	}
	if err != nil {
		return nil, false, errors.Join(err, opened.Close())
	}
	Offer(name, listener.number)
	gate.Lock()
	defer gate.Unlock()
	gate.listeners[listener] = true
	return listener, isInherited, nil
}

// PauseListeners leaves new connections in the kernel's queues, for whichever process goes on, until resume is called.
// It covers later listeners too. Pauses must not overlap.
func PauseListeners() (resume func()) {
	resumed := make(chan struct{})
	setGate(resumed, time.Unix(1, 0))
	accepting.Lock()
	defer accepting.Unlock()
	return func() {
		setGate(nil, time.Time{})
		close(resumed)
	}
}

func setGate(resumed chan struct{}, deadline time.Time) {
	gate.Lock()
	defer gate.Unlock()
	gate.resumed = resumed
	for listener := range gate.listeners {
		_ = listener.SetDeadline(deadline) // It fails only on a closed listener.
	}
}

func (l *pausableListener) Accept() (net.Conn, error) {
	for {
		gate.Lock()
		resumed := gate.resumed
		gate.Unlock()
		if resumed != nil {
			<-resumed
		}
		accepting.RLock()
		connection, err := l.Listener.Accept()
		if accepting.RUnlock(); !errors.Is(err, os.ErrDeadlineExceeded) {
			return connection, err
		}
	}
}

func (l *pausableListener) Close() error {
	gate.Lock()
	isOpen := gate.listeners[l]
	delete(gate.listeners, l)
	gate.Unlock()
	if isOpen {
		Withdraw(l.number)
	}
	return l.Listener.Close()
}
