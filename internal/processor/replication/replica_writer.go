package replication

import (
	"fmt"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fib"
)

// replicaWriter applies route batches to a standby's replica of the FIB, in the order of its calls.
type replicaWriter struct {
	replica *fib.Replica
	// pending is nil, or receives the result of all batches in the background.
	pending chan error
}

// apply runs in the background too if other batches do, and then leaves an error to wait.
func (w *replicaWriter) apply(batch cardlink.RouteBatch) error {
	if w.pending == nil {
		return applyToReplica(w.replica, batch)
	}
	w.applyInBackground(batch)
	return nil
}

// applyInBackground retains batch, and leaves an error to wait.
func (w *replicaWriter) applyInBackground(batch cardlink.RouteBatch) {
	previous, result := *w, make(chan error, 1)
	w.pending = result
	go func() {
		err := previous.wait()
		if err == nil {
			err = applyToReplica(previous.replica, batch)
		}
		result <- err
	}()
}

// wait returns the first error of the batches in the background.
func (w *replicaWriter) wait() (err error) {
	if w.pending != nil {
		err, w.pending = <-w.pending, nil
	}
	return err
}

func applyToReplica(replica *fib.Replica, batch cardlink.RouteBatch) error {
	if err := batch.ApplyTo(replica); err != nil || batch.GetSequence() == 0 {
		return err
	}
	if digest := replica.GetStatus().Digest; digest != batch.GetDigest() {
		return fmt.Errorf("the FIB has digest %x after batch %d, expected %x", digest, batch.GetSequence(), batch.GetDigest())
	}
	return nil
}
