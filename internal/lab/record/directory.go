package record

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/lab/workload"
	"nsfr/internal/platform/atomicfile"
	"nsfr/internal/platform/yamlfile"
)

const manifestName = "record.json"

// manifest describes the record of one machine.
type manifest struct {
	Version int           `json:"version"`
	Name    string        `json:"name"`
	Machine int           `json:"machine"`
	Start   Time          `json:"start"`
	End     Time          `json:"end"`
	Clock   []ClockSample `json:"clock,omitempty"`
	// Topology is decoded for one machine only, since that expands every config.
	Topology json.RawMessage `json:"topology"`
	// TopologyDigest identifies the topology file, which all machines must share.
	TopologyDigest uint32 `json:"topology_digest"`
	// PrefixCount detects a prefix file that has shrunk since the run.
	PrefixCount int `json:"prefix_count"`
	// ChurnHistories predict the changes of the named routers' neighbors.
	ChurnHistories map[string]workload.History `json:"churn_histories,omitempty"`
	AbortedAt      Time                        `json:"aborted_at,omitempty"`
	Failure        string                      `json:"failure,omitempty"`
}

// Save writes the record to the subdirectory "record-MACHINE" of directory. A
// later call replaces it.
func (r *Recorder) Save(directory string) error {
	saved := r.GetRecord()
	encoded, encodingErr := json.Marshal(saved.Topology)
	file, fileErr := yamlfile.Marshal(saved.Topology.File)
	r.mutex.Lock()
	description := manifest{
		Version, saved.Name, r.machine, saved.Start, saved.End, r.clock, encoded, crc32.ChecksumIEEE(file), r.universe.Len(),
		maps.Clone(r.churnHistories), r.abortedAt, r.failure,
	}
	r.mutex.Unlock()
	if err := saved.xorPredictedChanges(description.ChurnHistories); err != nil {
		return err
	}

	directory = filepath.Join(directory, fmt.Sprintf("record-%d", r.machine))
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	// Only the records of a lab with several machines are copied over a network.
	level := gzip.BestSpeed
	if saved.Topology.File.GetMachineCount() > 1 {
		level = gzip.DefaultCompression
	}
	var writers errgroup.Group
	for _, stream := range streams {
		writers.Go(func() error { return stream.save(directory, saved, level) })
	}
	text, err := json.Marshal(description)
	if err = errors.Join(encodingErr, fileErr, err, writers.Wait()); err != nil {
		return fmt.Errorf("save record in %s: %w", directory, err)
	}
	return atomicfile.Write(filepath.Join(directory, manifestName), text)
}

func (s stream) save(directory string, source *Record, level int) error {
	var content bytes.Buffer
	compressor, err := gzip.NewWriterLevel(&content, level)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(compressor)
	if err := errors.Join(s.write(writer, source), writer.Flush(), compressor.Close()); err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(directory, s.fileName), content.Bytes())
}

func (s stream) load(directory string, destination *Record, offset time.Duration) error {
	file, err := os.Open(filepath.Join(directory, s.fileName))
	if err != nil {
		return err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		err = s.read(bufio.NewReader(decompressor), destination, offset)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", file.Name(), err)
	}
	return nil
}
