package schedule

// knownBugs names the events that the script omits, and the checks whose violations do not count, because they
// show a bug that is still open. The flag -all includes them. Remove an entry with the fix of its bug.
var knownBugs = map[string]string{
	"expiry-on-late-card": "A card that removes expired routes drops its journal. If it alone has the last batches, sessions are closed.",
}

func (s *schedule) isExcluded(name string) bool {
	return !s.options.IncludesKnownBugs && knownBugs[name] != ""
}
