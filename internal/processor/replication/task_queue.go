package replication

// taskQueue runs tasks in the background, one at a time and in order, until one fails. The zero value is empty.
type taskQueue struct {
	// pending is nil, or receives the result of all tasks.
	pending chan error
}

func (q *taskQueue) add(task func() error) {
	previous, result := *q, make(chan error, 1)
	q.pending = result
	go func() {
		err := previous.wait()
		if err == nil {
			err = task()
		}
		result <- err
	}()
}

// run calls task at once if the queue is empty. Otherwise it adds task, and leaves an error to wait.
func (q *taskQueue) run(task func() error) error {
	if q.pending == nil {
		return task()
	}
	q.add(task)
	return nil
}

// wait empties the queue, and returns the first error of its tasks.
func (q *taskQueue) wait() (err error) {
	if q.pending != nil {
		err, q.pending = <-q.pending, nil
	}
	return err
}
