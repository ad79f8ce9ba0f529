package runner

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"nsfr/internal/lab/record"
	"nsfr/internal/platform/wait"
)

// fileTimeout bounds the search for a file, which a running process may replace meanwhile.
const fileTimeout = time.Second

// fileDamages are the values of a fault that damages one file.
var fileDamages = []string{"missing", "truncated", "flipped"}

// stateFile selects one of the files that match pattern: the newest, or the oldest of several.
type stateFile struct {
	pattern    string
	isObsolete bool
}

// stateFiles holds the values of Fault.File.
var stateFiles = map[string]stateFile{
	"vote":            {pattern: "vote"},
	"switchovers":     {pattern: "switchovers"},
	"snapshot":        {pattern: "*.snapshot"},
	"config":          {pattern: "*.config"},
	"obsolete-config": {pattern: "*.config", isObsolete: true},
}

func validateFile(fault Fault) error {
	_, exists := stateFiles[strings.ToLower(fault.File)]
	switch needsFile := slices.Contains(fileDamages, strings.ToLower(fault.Value)); {
	case needsFile && !exists:
		return fmt.Errorf("file %q is not one of %s", fault.File, strings.Join(slices.Sorted(maps.Keys(stateFiles)), ", "))
	case !needsFile && fault.File != "":
		return fmt.Errorf("value %s applies to the whole disk, and file %q is given", fault.Value, fault.File)
	}
	return nil
}

func (f stateFile) find(directory string) (string, error) {
	names, _ := fs.Glob(os.DirFS(directory), f.pattern) // The pattern is valid.
	var files []fs.FileInfo
	for _, name := range names {
		file, err := os.Stat(filepath.Join(directory, name))
		if err != nil {
			return "", err
		}
		files = append(files, file)
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	if f.isObsolete && len(files) > 0 {
		files = files[1:]
		slices.Reverse(files)
	}
	if len(files) == 0 {
		return "", fmt.Errorf("%s has %d files that match %s", directory, len(names), f.pattern)
	}
	return filepath.Join(directory, files[0].Name()), nil
}

func damageFiles(ctx context.Context, i *injection) error {
	processes, err := i.Target.SelectProcesses(ctx, i.router)
	for _, process := range processes {
		i.recordInstantEffect(record.Fault{Kind: record.Redundant, Description: fmt.Sprintf("%s %s on %s", i.File, i.Value, i.router.describeProcess(process))})
		err = errors.Join(err, i.damageFile(ctx, process))
	}
	return err
}

func (i *injection) damageFile(ctx context.Context, process Process) error {
	directory, _ := i.router.getDiskPaths(process)
	damage := map[string]func(string) error{"missing": os.Remove, "truncated": truncateToHalf, "flipped": flipBit}[i.Value]
	return wait.Retry(ctx, fileTimeout, func(context.Context) error {
		path, err := stateFiles[strings.ToLower(i.File)].find(directory)
		if err != nil {
			return fmt.Errorf("find file %s: %w", i.File, err)
		}
		return damage(path)
	})
}

func truncateToHalf(path string) error {
	file, err := os.Stat(path)
	if err != nil {
		return err
	}
	return os.Truncate(path, file.Size()/2)
}

// flipBit changes the middle byte in place, so that a reader never finds the file shorter.
func flipBit(path string) error {
	content, err := os.ReadFile(path)
	if err != nil || len(content) == 0 {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{content[len(content)/2] ^ 1}, int64(len(content)/2))
	return errors.Join(err, file.Close())
}
