package schedule

// knownBugs names the events that the script omits, and the checks whose violations do not count, because they
// show a bug that is still open. The flag -all includes them. Remove an entry with the fix of its bug.
var knownBugs = map[string]string{
	"expiry-on-late-card":        "An expiry drops a card's journal. If it alone has the last batches, sessions are closed.",
	"replaced-path-on-late-card": "If the standby lags and a card is late, a path that the card's neighbor has replaced can return.",
	"late-card-in-commit":        "If a card is late in a takeover during a commit, its neighbors' live paths can be omitted.",
}

func (s *schedule) isExcluded(name string) bool {
	return !s.options.IncludesKnownBugs && knownBugs[name] != ""
}
