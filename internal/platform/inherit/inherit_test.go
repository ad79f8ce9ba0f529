package inherit

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestConnectionThatArrivesDuringAPauseGoesToTheSuccessor(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	Enable()
	open := func() (net.Listener, error) { return net.Listen("tcp", "127.0.0.1:0") }
	old, _, err := Listen("test", open)
	check(err)
	result := make(chan error)
	go func() {
		_, err := old.Accept()
		result <- err
	}()
	time.Sleep(10 * time.Millisecond)
	resume := PauseListeners()
	client, err := net.Dial("tcp", old.Addr().String())
	check(err)
	defer client.Close()
	check(UseOffered(func(offered []Descriptor) error {
		offered[0].Number, err = unix.Dup(offered[0].Number)
		registry.inherited = map[string][]int{offered[0].Name: {offered[0].Number}}
		return err
	}))
	successor, isInherited, err := Listen("test", open)
	check(err)
	defer successor.Close()
	check(old.Close())
	if resume(); <-result == nil || !isInherited {
		t.Fatalf("the old listener has accepted the connection, or isInherited is %t", isInherited)
	}
	accepted, err := successor.Accept()
	check(err)
	check(accepted.Close())
}
