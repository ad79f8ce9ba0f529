package schedule

// knownBugs names the events that the script omits, and the checks whose violations do not count, because they
// show a bug that is still open. The flag -all includes them. Remove an entry with the fix of its bug.
var knownBugs = map[string]string{
	"withdrawal-under-unknown-rules": "a connection that a loading standby continues is sent withdrawals that its filter makes needless",
	"late-card-backup":               "a prefix that awaits the input of a late card keeps a backup that its neighbor has withdrawn",
}

func (s *schedule) isExcluded(name string) bool {
	return !s.options.IncludesKnownBugs && knownBugs[name] != ""
}
