package runner

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/config"
	"nsfr/internal/lab/record"
	"nsfr/internal/platform/wait"
)

const (
	commitTimeout         = time.Minute
	configAttemptTimeout  = 10 * time.Second
	defaultWriterInterval = 100 * time.Millisecond
	// labClient is the client number of CommitChange and ReadConfig. Writers count from 1.
	labClient = 0
)

// configState is the lab's view of a router's config.
//
// Every commit puts its request ID into the description of the first neighbor.
// That is the value of the register whose history the checker linearizes.
type configState struct {
	// committed has the router's routing settings. Writers change none of them.
	committed atomic.Pointer[config.Router]
	// mutex is held shared by a writer until its commit has a known outcome,
	// and exclusively by CommitChange, so that no writer reverts a change.
	mutex                     sync.RWMutex
	requestCount, clientCount atomic.Int64
}

// CommitChange commits an edit of the config, with retries until timeout.
func (r *Router) CommitChange(ctx context.Context, change ConfigChange, timeout time.Duration) error {
	r.configs.mutex.Lock()
	defer r.configs.mutex.Unlock()
	edited, err := change.apply(r.Router, r.configs.committed.Load())
	if err != nil {
		return err
	}
	request, err := r.newCommitRequest(edited)
	if err != nil {
		return err
	}
	if edited, err = config.Parse("edited config", []byte(request.Text)); err != nil {
		return err
	}
	start := record.Now()
	var revision uint64
	err = wait.Retry(ctx, timeout, func(ctx context.Context) (err error) {
		revision, err = r.attemptCommit(ctx, labClient, request)
		return err
	})
	if err != nil {
		return err
	}
	r.lab.Recorder.AddReconfiguration(record.Reconfiguration{Router: r.Name, Start: start, End: record.Now(), ConfigText: request.Text})
	r.configs.committed.Store(edited)
	r.lab.Logf("%s: config revision %d committed", r.Name, revision)
	return nil
}

func (r *Router) newCommitRequest(base *config.Router) (api.CommitRequest, error) {
	if len(base.Neighbors) == 0 {
		return api.CommitRequest{}, fmt.Errorf("router %s has no neighbor whose description could identify a commit", r.Name)
	}
	requestID := fmt.Sprintf("lab-%d", r.configs.requestCount.Add(1))
	marked := *base
	marked.Neighbors = slices.Clone(base.Neighbors)
	marked.Neighbors[0].Description = requestID
	text, err := config.Marshal(&marked)
	return api.CommitRequest{RequestID: requestID, Text: string(text)}, err
}

func (r *Router) attemptCommit(ctx context.Context, client int, request api.CommitRequest) (revision uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, configAttemptTimeout)
	defer cancel()
	operation := record.ConfigOperation{
		Client: client, RequestID: request.RequestID, Value: request.RequestID,
		ExpectedRevision: request.ExpectedRevision, Start: record.Now(),
	}
	result, err := r.Client.Commit(ctx, request)
	operation.Revision = result.Revision.Revision
	r.recordConfigOperation(operation, err)
	return operation.Revision, err
}

// ReadConfig reads and records the committed config.
func (r *Router) ReadConfig(ctx context.Context) error {
	_, err := r.readConfig(ctx, labClient)
	return err
}

func (r *Router) readConfig(ctx context.Context, client int) (revision uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, configAttemptTimeout)
	defer cancel()
	operation := record.ConfigOperation{Client: client, Start: record.Now()}
	committed, err := r.Client.GetConfig(ctx, 0)
	if err != nil {
		return 0, err
	}
	parsed, err := config.ParseCommitted("committed config", []byte(committed.Text))
	if err != nil {
		return 0, err
	}
	if len(parsed.Neighbors) > 0 {
		operation.Value = parsed.Neighbors[0].Description
	}
	operation.Revision = committed.Revision.Revision
	r.recordConfigOperation(operation, nil)
	return operation.Revision, nil
}

func (r *Router) recordConfigOperation(operation record.ConfigOperation, err error) {
	operation.Router, operation.End, operation.Outcome = r.Name, record.Now(), record.Acknowledged
	if err != nil {
		operation.Outcome, operation.Error = record.Refused, err.Error()
	}
	if errors.Is(err, api.ErrOutcomeUnknown) {
		operation.Outcome = record.Unknown
	}
	r.lab.Recorder.AddConfigOperation(operation)
}

// HasCommits reports whether the lab has tried to commit a config to the router.
func (r *Router) HasCommits() bool { return r.configs.requestCount.Load() > 0 }

// StartConfigWriter starts a client that reads, commits and conditionally
// commits at random, every interval on average, until stop is called.
func (r *Router) StartConfigWriter(interval time.Duration) (stop func()) {
	if interval <= 0 {
		interval = defaultWriterInterval
	}
	client := int(r.configs.clientCount.Add(1))
	random := rand.New(rand.NewPCG(r.lab.options.Seed, uint64(r.Index<<16+client)))
	return r.lab.runInBackground(func(ctx context.Context) error {
		for knownRevision := uint64(0); ; {
			err := wait.Sleep(ctx, time.Duration(random.Int64N(int64(2*interval))))
			if err != nil {
				return err
			}
			switch random.IntN(3) {
			case 0:
				knownRevision, _ = r.readConfig(ctx, client) // A failed read says nothing about the config.
			case 1:
				knownRevision, err = r.commitWithRetries(ctx, client, 0)
			default:
				knownRevision, err = r.commitWithRetries(ctx, client, knownRevision)
			}
			if err != nil {
				return err
			}
		}
	})
}

// commitWithRetries returns revision 0 for a commit that was refused. Once an
// attempt has had an unknown outcome, only an acknowledgement or a failed
// precondition settles the request.
func (r *Router) commitWithRetries(ctx context.Context, client int, expectedRevision uint64) (revision uint64, err error) {
	r.configs.mutex.RLock()
	defer r.configs.mutex.RUnlock()
	request, err := r.newCommitRequest(r.configs.committed.Load())
	request.ExpectedRevision = expectedRevision
	for isUnsettled := false; err == nil; err = wait.Sleep(ctx, defaultWriterInterval) {
		revision, failure := r.attemptCommit(ctx, client, request)
		isUnsettled = isUnsettled || errors.Is(failure, api.ErrOutcomeUnknown)
		if failure == nil || !isUnsettled || errors.Is(failure, api.ErrConflict) {
			return revision, nil
		}
	}
	return 0, err
}
