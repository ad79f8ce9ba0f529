package bench

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"nsfr/internal/lab/checker"
	"nsfr/internal/lab/deployed"
)

// Figure is one measured value. Its name ends with its unit.
type Figure struct {
	Name  string
	Value float64
}

// String formats the value for its unit.
func (f Figure) String() string {
	switch {
	case strings.HasSuffix(f.Name, "_bytes") && f.Value < 10<<20:
		return fmt.Sprintf("%.0f KiB", f.Value/(1<<10))
	case strings.HasSuffix(f.Name, "_bytes"):
		return fmt.Sprintf("%.0f MiB", f.Value/(1<<20))
	case strings.HasSuffix(f.Name, "_seconds"), strings.HasSuffix(f.Name, "_cores"):
		return fmt.Sprintf("%.3f", f.Value)
	case strings.HasSuffix(f.Name, "_ms"):
		return fmt.Sprintf("%.1f", f.Value)
	default:
		return fmt.Sprintf("%.0f", f.Value)
	}
}

// Figures is an ordered set of figures. Its JSON form is an object.
type Figures []Figure

// Get returns the value of the figure called name.
func (f Figures) Get(name string) (value float64, found bool) {
	if index := f.findIndex(name); index >= 0 {
		return f[index].Value, true
	}
	return 0, false
}

func (f Figures) findIndex(name string) int {
	return slices.IndexFunc(f, func(figure Figure) bool { return figure.Name == name })
}

// add adds a figure, or raises the existing one to value.
func (f *Figures) add(name string, value float64) {
	if index := f.findIndex(name); index >= 0 {
		(*f)[index].Value = max((*f)[index].Value, value)
		return
	}
	*f = append(*f, Figure{name, value})
}

func (f *Figures) addAll(others Figures) {
	for _, figure := range others {
		f.add(figure.Name, figure.Value)
	}
}

// String returns the figures on one line.
func (f Figures) String() string {
	texts := make([]string, len(f))
	for index, figure := range f {
		texts[index] = figure.Name + " " + figure.String()
	}
	return strings.Join(texts, ", ")
}

func (f Figures) toMap() map[string]any {
	values := map[string]any{}
	for _, figure := range f {
		values[figure.Name] = figure.Value
	}
	return values
}

// MarshalJSON implements json.Marshaler.
func (f Figures) MarshalJSON() ([]byte, error) {
	return json.Marshal(f.toMap())
}

// Result is the outcome of a benchmark.
type Result struct {
	Benchmark, Daemon string
	Options           Options
	CPUs              CPUs
	// Figures holds the largest value of each figure in Runs, then those of the whole benchmark.
	Figures Figures
	Runs    []Figures
	// TimedOut names the step that another daemon did not finish within Options.Timeout.
	TimedOut string
	// Check is nil for a benchmark without an nsfr router.
	Check *checker.Result
	// VisibleEffects is what neighbors and packets noticed of the deployed router.
	VisibleEffects []deployed.Effect
	// Directory is empty if the run's files were deleted.
	Directory string
	// forbiddenFigures names the figures that are a violation unless they are 0.
	forbiddenFigures []string
}

func (r *Result) addRun(run Figures) {
	r.Runs = append(r.Runs, run)
	r.Figures.addAll(run)
	fmt.Fprintf(r.Options.Progress, "run %d: %s\n", len(r.Runs), run)
}

// HasViolation reports whether the checker found a violated promise, or a failure was visible.
func (r *Result) HasViolation() bool {
	hasForbiddenFigure := slices.ContainsFunc(r.Figures, func(figure Figure) bool {
		return figure.Value > 0 && slices.Contains(r.forbiddenFigures, figure.Name)
	})
	return hasForbiddenFigure || len(r.VisibleEffects) > 0 || r.Check != nil && r.Check.HasViolation()
}

// MarshalJSON implements json.Marshaler. The figures are top-level keys.
func (r *Result) MarshalJSON() ([]byte, error) {
	object := r.Figures.toMap()
	object["benchmark"], object["daemon"], object["options"] = r.Benchmark, r.Daemon, r.Options
	object["cpus"], object["runs"], object["timed_out"] = r.CPUs, r.Runs, r.TimedOut != ""
	if r.Check != nil {
		object["verdicts"] = r.Check.Verdicts
	}
	if r.VisibleEffects != nil {
		object["visible_effects"] = r.VisibleEffects
	}
	if r.Directory != "" {
		object["directory"] = r.Directory
	}
	return json.Marshal(object)
}

// WriteText writes the figures and the verdicts as tables.
func (r *Result) WriteText(output io.Writer) error {
	cores := fmt.Sprintf("%d cores, emulators on %d others", len(r.CPUs.Router), len(r.CPUs.Emulators))
	if slices.Equal(r.CPUs.Router, r.CPUs.Emulators) {
		cores = fmt.Sprintf("%d cores shared with the emulators", len(r.CPUs.Router))
	}
	table := tabwriter.NewWriter(output, 0, 0, 3, ' ', 0)
	fmt.Fprintf(table, "%s: %s with %d neighbors on %s\n", r.Benchmark, r.Daemon, r.Options.NeighborCount, cores)
	if r.TimedOut != "" {
		fmt.Fprintf(table, "Timeout: the %s took more than %s.\n", r.TimedOut, r.Options.Timeout)
	}
	if len(r.Runs) > 1 {
		fmt.Fprintf(table, "\nFIGURE\tMAXIMUM OF %d\tMEDIAN\tMINIMUM\n", len(r.Runs))
	} else {
		fmt.Fprint(table, "\nFIGURE\tVALUE\n")
	}
	for _, figure := range r.Figures {
		fmt.Fprintf(table, "%s\t%s", figure.Name, figure)
		if values := r.getSortedValues(figure.Name); len(values) > 1 {
			fmt.Fprintf(table, "\t%s\t%s", Figure{figure.Name, getQuantile(values, 0.5)}, Figure{figure.Name, values[0]})
		} else if len(r.Runs) > 1 {
			fmt.Fprint(table, "\t\t") // A shorter row would end the columns.
		}
		fmt.Fprintln(table)
	}
	fmt.Fprintln(table)
	for _, effect := range r.VisibleEffects {
		fmt.Fprintln(table, "VISIBLE", effect)
	}
	if r.Directory != "" {
		fmt.Fprintf(table, "Files are in %s\n\n", r.Directory)
	}
	if err := table.Flush(); err != nil || r.Check == nil {
		return err
	}
	return r.Check.WriteText(output)
}

func (r *Result) getSortedValues(name string) (values []float64) {
	for _, run := range r.Runs {
		if value, found := run.Get(name); found {
			values = append(values, value)
		}
	}
	slices.Sort(values)
	return values
}

// getQuantile rounds toward the larger neighboring value. sorted must not be empty.
func getQuantile(sorted []float64, quantile float64) float64 {
	return sorted[min(int(quantile*float64(len(sorted))), len(sorted)-1)]
}
